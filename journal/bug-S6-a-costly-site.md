# S6: a costly site halved its neighbours' slot-time

**Robots rules.** A file of 500 KB of wildcard rules takes a fifth of a second over one long URL. That ran under the partition's lock and outside the crawl's turns at the CPU, for up to 256 URLs in a call.

Rules now say how much work a URL can be, and spend the same 2 ms for each visit as exclusions do. If that is not enough, the host waits, without its turn, until `CheckExclusions` has matched its pages in the crawl's own turns.
It keeps its rules meanwhile, so that a full cache cannot make it fetch them for ever, and a crawl whose waiting hosts keep more than 1 MiB begins no visits.
The test is `TestCostlyRobotsRulesAreMatchedOutsideLendAndStillHold`.

**Links such as `//@@@…@1^`** took the URL library 2.5 ms each, and were refused before anything counted them. The search now yields by the bytes of all references (`TestAPageOfBrokenLinksStillLetsItsCallerStopIt`),
and `weburl` reads credentials itself, in one pass (`TestAnOddAuthorityCostsFewAllocations`). An international name of over 254 characters, which DNS could not hold, is refused before it is encoded.

**The cost.** A host with a very large robots.txt waits for a turn at the CPU before its visits. Ordinary files are matched at once, as before.

**Checked independently.** The test of rules fails without the fix. By reading, a host that is dropped while it waits gives back its rules' bytes.
