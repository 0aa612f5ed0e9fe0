# 5000. Whole crawls can keep a divided one in the queue

Status: open

**Found by** an independent check of [4503](4503-crawls-run-without-a-worker.md), by reading.

**Showed as** a divided crawl that stays at position 1 while later crawls start. Before 4503 it would have been `running` without workers for its parts.

**Cause.** A divided crawl starts only if the workers have room for all its partitions. The default `max_running` leaves a third of that room spare. An operator's high `--max-running` leaves none, and nothing saves up the places that become free.

**Fix.** None yet. Holding other crawls back for the first one in the queue would do, if they are let through while it cannot fit at all.

**Test.** `TestWholeCrawlsDoNotKeepADividedOneQueuedForEver` in `internal/ledger/rules`, marked as a known bug.
