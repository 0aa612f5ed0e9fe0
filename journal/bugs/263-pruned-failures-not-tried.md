# 263. A watch forgets the failures of a pruned run

Status: mended

**Found by** reading, and then a test.

**Showed as** an article that answered 403 once, under a `keep_days` below the interval. Three more runs did not ask for it.

**Cause.** Later runs find failures in the index of the run that had them, and thinning takes those out. They also count a run's tries by its seed's captures, so a pruned run counts only if it is the latest.

**Fix.** Failures and their tries are in the collection's stored backlog, which pruning does not touch. See [163](../163-a-stored-backlog.md).

**Cost.** One object for each collection that lacks something.

**Test.** `TestAWatchTriesAFailureAgainAfterItsRunIsPruned` in `internal/faulttest`.
