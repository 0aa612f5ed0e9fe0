# 5000. Whole crawls can keep a divided one in the queue

Status: mended

**Found by** an independent check of [4503](4503-crawls-run-without-a-worker.md), by reading.

**Showed as** a divided crawl that stays at position 1 while later crawls start.

**Cause.** A divided crawl starts only if the workers have room for all its partitions. The default `max_running` leaves a third of that room spare. An operator's high `--max-running` leaves none, and nothing saved up the places that became free.

**Fix.** Places are kept for the parts of the crawl whose turn is next. None is kept for a crawl that needs over half of all places. That one could keep all others out for as long as a few crawls run, so [the limits](../../docs/limits.md#shares-and-starts) name it.

**Cost.** Later crawls wait while those places lie free. Only the ledger's simulation has tried this.

**Test.** `TestWholeCrawlsDoNotKeepADividedOneQueuedForEver` in `internal/ledger/rules`.
