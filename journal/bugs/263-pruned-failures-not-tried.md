# 263. A watch forgets the failures of a pruned run

Status: open
Still wrong: Once `keep_days` has deleted a run, a watch no longer tries again what failed in it, unless a page that it fetches links there. If `keep_days` is shorter than the interval, a page that failed once can so be missed for good.

**Found by** reading, and then a test.

**Showed as** an article that answered 403 once, under a `keep_days` below the interval. Three more runs did not ask for it.

**Cause.** Later runs find failures in the index of the run that had them, and thinning takes those out. They also count a run's tries by its seed's captures, so a pruned run counts only if it is the latest.

**Fix.** None was attempted. Keeping the failures would keep every run that has a dead link in the ledger ([173](173-millions-of-crawls.md)), and its tries would need another count.

**Cost.** None.

**Test.** `TestAWatchTriesAFailureAgainAfterItsRunIsPruned` in `internal/faulttest` is expected to fail.
