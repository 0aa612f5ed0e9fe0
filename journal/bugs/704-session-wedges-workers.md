# 704. A session's file wedges workers

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** workers that computed for minutes, or ran out of memory.

**Cause.** Stand-ins took quadratic time outside any turn, and their tries 9 MiB.

**Fix.** They take linear time, one at a time for each tenant, and lie in sorted lists. They are charged to their crawl, which frees large ones between its visits while it is over its part of a full worker. The secrets of headers are kept once, and not for each seed's site. A worker takes its next lease after 10 s even if work of the last has not stopped. Ending the process was rejected, since nothing may be there to start it again.

**Cost.** Stand-ins of base64 change after its sixteenth short piece. Dozens of a tenant's crawls with the largest sessions, on one small worker, make theirs again for each visit and wait for each other.

**Test.** `TestAStandInTakesWorkInProportionToItsSecret` and `TestHeadersSecretsAreKeptOnceForAllSeeds` in `internal/web/signin`, `TestLargeSessionsStandInsKeepWithinTheWorkersMemory` in `internal/worker/pipeline`, and `TestWorkThatDoesNotStopKeepsNoWorkerFromItsNextLease` in `internal/worker`.
