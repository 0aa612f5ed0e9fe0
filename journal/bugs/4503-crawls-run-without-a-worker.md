# 4503. Crawls are running without a worker or a position

Status: mended

**Found by** an independent check of divided crawls, and one of recovery.

**Showed as** crawls that were `running` and made no request: beside one tenant's divided crawls, and after a rack's loss in a full cluster.

**Cause.** Admission counted a divided crawl as one, where placement counted each partition. And nothing sent an orphan to the queue.

**Fix.** Admission counts partitions, and an orphan without room goes to the head of the queue after 12 s. See [401](../401-recovery-under-steady-slowness.md).

**Cost.** Fewer divided crawls run at once. A crawl that was queued again waits until the cluster is below `max_running`.

**Test.** `TestOrphansThatNoWorkerHasRoomForGoToTheHeadOfTheQueue` and `TestOneTenantsDividedCrawlsLeaveRoomForAnothers` in `internal/ledger/rules`.
