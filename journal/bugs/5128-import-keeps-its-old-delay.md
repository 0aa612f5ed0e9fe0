# 5128. A running import confirms a longer delay, and keeps its old pace

Status: mended

**Found by** an independent check of the clients.

**Showed as** 59 requests in 6 s, after a change to 2 s.

**Cause.** An import reads its settings once for each holding.

**Fix.** The worker lets go of an import whose delay or weight has changed, and the next holding has the new ones.

**Cost.** The file that was arriving is fetched again. The change's answer does not wait for the worker, which follows as soon as it has the assignment.

**Test.** `TestARunningImportTakesANewDelayAndRefusesLimits` in `internal/faulttest`.
