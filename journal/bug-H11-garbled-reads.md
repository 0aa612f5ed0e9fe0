# H11: a worker whose reads were garbled kept its crawls, or paused them

**How it showed.** A worker whose every read brought other bytes tried for ever to load its crawls, and reported no fault. If the same bit was wrong each time, it paused sound crawls as damaged.

**Cause.** A read counted as a success once the store had answered, and damage was told from garbling only by whether it read the same each time.

**Fix.** After garbled reads, and before it pauses a crawl as damaged, the worker stores 64 KiB of random bytes and reads them back. If they differ, it releases the crawl, and reports the store as failing until they no longer do.
The leader then bars it, as it does a worker that cannot reach the store. Garbling that spares that object is still taken for damage, and a resume mends it.

The same defect says that a new gate waits for ever if half the workers cannot reach the leader. They now reach it by way of another coordinator.

**Tests.** `TestCrawlsFinishWhileAWorkersReadsAreGarbledForEver` and `TestCrawlsFinishWhileMostWorkersCannotReachTheLeader` in `internal/faulttest`.

**Cost.** One small upload and read for each crawl that is paused as damaged.

## What stays open
| what | why | test that is expected to fail |
|---|---|---|
| A crawl that kills its holder without evidence, and needs over 5 s for it, is never paused | It looks like a machine that is killed from outside every few seconds, which must cost no crawl anything | `TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped` |
| A worker that is cut from a swamped store keeps its crawls for up to a minute (19) | It looks like one that is waiting its turn, and moving those adds to the load | `TestWorkerThatIsCutFromASwampedStoreIsBarredAsSoonAsAnyOther` |

**The slow killer.** [One fix was built, and removed](14-crawls-that-kill-workers.md#the-loser-catching-slow-killers-without-evidence). Its test wants a pause within 60 deaths that come 10 s apart, and a pause needs a trial.
`TestKillsFromOutsideCostNoCrawlAnything` forbids any trial during 100 deaths that come 6 s apart. So a rule that passed both would have to suspect a crawl the more, the longer its holders live.

**The swamped store.** We tried to wait only a second longer than the longest recent stall, in place of twice as long. That passes the test.
But `TestSwampedStoreIsNotMistakenForCutsAndDoesNotHideOne` then failed in 10 runs of 10: in five minutes 3 to 9 partitions were taken from workers that were only waiting their turn, where none may be. It was not kept.
For its first 10 s, a worker that is cut off reports exactly what one does that will be served in the eleventh, so no rule on these reports can bar only the first.
