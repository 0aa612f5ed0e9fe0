# H3: ordinary crawls took a worker beyond its memory

**How it showed.** A default worker of 512 MiB passed 768 MiB with 1,000 ordinary crawls, which is fewer than the cluster admits. With the store away,
twelve crawls whose URLs robots.txt forbids took a worker of 256 MiB to 537.

**Causes, and their fixes.**

- A crawl that held nothing could always fetch a page, so the budget was overdrawn by a page for each crawl. In a heap profile 396 pages waited for the CPU, with 600 KB of links each.
  The budget now adds up those first pages for each tenant. Once it is spent, a tenant stops at an equal part of half of it, and all stop at one and a half.
- A response that waited on disk counted for nothing, and its links only once they had been found. Short of CPU, that still took the worker to 643 MiB. It now counts for 512 KiB from the start.
- One page can bring a frontier far more than its part, and hundreds of crawls did that faster than it was flushed. While the pool is three quarters full, a tenant's crawls now stop
  if an eighth of it waits for their background work, and all stop at a half. Frontiers with a small part no longer keep large buffers.
- The records of failures were in no budget. They are now charged like pages, and a crawl that has more than 16 KiB of them waits for room.
- Each frontier has a floor, and `max_running` went by slots alone. A worker now tells the ledger how many crawls its memory holds, at 512 KiB each, and the cluster queues the rest. Placement goes by the same number.
- The URLs that probes skip, and those that wait for a retry, were bounded by their number. They now also stop at their part of the frontier's memory.

URLs that wait for a redirected robots.txt were bounded already, by the hosts that a frontier lets into its window.

**Tests.** `TestAPageForEachOfManyCrawlsDoesNotOverdrawTheBudget` in `internal/worker/bulkhead`; `TestPageThatWaitsOnDiskIsChargedForTheLinksThatItMayHave` in `internal/worker/pipeline`;
`TestCrawlsStopWhileTheirTenantsFrontiersWaitToBeFlushed` in `internal/partition/frontier`; `TestRecordsOfFailuresWaitForMemoryWhileNothingIsCommitted` and
`TestLongURLsThatAreRefusedDoNotFillTheMemory` in `internal/partition`; `TestAWorkerAddsNoMoreCrawlsToMaxRunningThanItsMemoryHolds` in `internal/ledger`.

**Cost.** Frontiers get 36% of the memory, not 40%, and the garbage collector aims for 82%, not 85%: on cores that were shared with other work the peak was still 517 MiB. A default worker still runs 1,024 crawls. With 64 slots, one of 256 MiB runs 352, and the smallest runs 64. While a tenant's crawls on a worker wait for the CPU with a large page each, its new ones there start late.

It was checked independently, by asking of each new reason to stop a crawl what lets it go on. Nothing woke a crawl that other crawls' frontiers had stopped, so one with no request open could sleep for ever.
It now looks again four times a second: `TestACrawlThatOthersFrontiersHaveStoppedIsWoken` in `internal/partition/frontier`.

**A bug of this fix.** `TestRetriesOfManyScriptsDoNotSwellAWorker` failed in CI, with 326 of 320 MiB. To give up a large buffer, a frontier with a small part copied its backlog's open block at every page,
and a retry's renderer names pages one by one. That was a gigabyte of garbage a second, which the collector could not keep up with on busy cores. The block is now copied only if much of its buffer is unused.
With five copies of that test on 14 cores, the worker took 290 to 338 MiB before, and 236 to 263 now. `TestSmallPagesDoNotEachCopyASmallBacklogsOpenBlock` counts the copies.
