# 2821. Crawls that are handed over at once overfill a worker

Status: open
Still wrong: A worker can be given more crawls than its memory allows.

**Found by** an independent check of the mend of 2782, in the ledger's simulation. It shows without that mend too.

**Showed as** 90 crawls on a worker with room for 15, when all were released at once. Released 0.2 s apart, 15 went there. We did not try what this does to a real worker.

**Cause.** Each release is a decision of its own, and `hasRoom` counts only the crawls that have landed and those of the same decision.

**Fix.** None yet. A coordinator could count the placements that it has under way, or the worker could send its releases in one request.

**Test.** `TestCrawlsThatAreHandedOverAtOnceDoNotSwampTheirHeir` in `internal/ledger` may show it.
