# W11: `discovered` stayed short in a cancelled crawl

**How it showed.** A large crawl commits links some seconds before it has checked and counted them. A cancel fences the holder at once, so the last of them were never counted.

**Fix.** The head says whether a crawl counts late. If so, a cancel first only marks its record. The holder then stops, counts and lets go, as for a suspension, and that last commit cancels the crawl.
After 6 s the coordinator cancels it anyway. If the coordinator dies meanwhile, the mark still ends the crawl.

We first asked the holder directly, without a mark. A holder that could not be called then went on fetching for those 6 s, which the fault tests showed.

The count still stays short if the holder or the store fails just then, or if a seed list is still being read.

**Test.** `TestCancelledCrawlHasCountedEveryLinkOfItsSavedPages` in `internal/coordinator/server`.

**Cost.** The answer to such a cancel comes later: by one commit, and by 6 s at worst. Requests stop as soon as before.

It was checked independently against changes of holder and outages. With the store away, such a cancel always took the whole 6 s, although no answer may wait for the store for more than 1 s.
It no longer waits once the holder has said that the store fails: `TestCancellingALargeCrawlDoesNotWaitForAStoreThatIsAway` in `internal/faulttest`.
