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

**It showed again.** With 1,000 crawls whose first pages each have 8,000 links, a worker of 512 MiB peaked at 518. We ran copies of that workload side by side, on four cores each and on cores that they shared with busy loops.
The cause was the live heap, which reached up to 467 MiB, while the collector aims for 420 in all. Starving the worker was not needed: it reached 515 MiB on cores of its own.
The program's mapped pages took at most 34 MiB, of the 40 that are allowed for them. Recent commits had not made it worse: five runs peaked at 487 to 536 MiB at 2abf43c, and five beside them at 474 to 514 at ffaf964.
Two things took more than was planned.

- Each sieve kept the buffers with which it had last read back a block of its backlog. No budget counted them, and they came to about 45 MiB. A sieve now borrows a buffer for one block at a time.
  `TestSievesKeepNoBufferForTheBlocksThatTheyHaveReadBack` in `internal/partition/frontier` found 84 KB for each sieve before.
  The cost is an allocation for the compressed bytes of each block that is read back. Its effect on speed was not measured.
- Only frontiers of over 256 KiB counted when the pool was divided, so a crowd of them settled just below that size. The thousand used about 225 MiB of a pool of 184 once their backlogs were gone, and up to 301 before that.
  That was mended later, as described below.

In eight runs of each, side by side under the same load, the peak was 494 to 522 MiB before the fix to the buffers, and 448 to 467 after it.
That fix was checked independently. No caller keeps bytes of the borrowed buffer: the tests pass if it is overwritten whenever it is given back, and nine fail if the decoder is made to keep them.

## A crowd of small frontiers
**Fix.** A quarter of the pool is held back for small frontiers. Once so many have over 32 KiB that they could outgrow that quarter, they all count when the pool is divided. That takes about 185 of them on a default worker.
Each may still use what the others leave, so nothing changes until the pool is nearly three quarters full.

**Test.** `TestACrowdOfFrontiersAtRestKeepsWithinThePool` in `internal/partition/frontier` found 139% of the pool in use, and now finds about 68%.
On real processes, the 1,000 crawls with 8,000 links each took a worker of 512 MiB to 445, in one run.

**Cost.** On a worker whose pool is full, frontiers spill and flush sooner, and a large one gets no more than the others. We simulated ten minutes of 100 crawls in a tenth of a default pool.
Each did a URL a second and found three, and beside them a crawl of another tenant asked for 100 a second, on 2,000 hosts. The simulation takes no account of CPU, or of the store's latency.

| | 3,000 URLs at first: before | now | 100 URLs at first: before | now |
|---|---|---|---|---|
| the pool's highest load | 152% | 91% | 179% | 81% |
| the 100 frontiers' uploads | 1,371 | 3,157 | 320 | 2,284 |
| their URLs done | 60,000 | 60,000 | 60,000 | 60,000 |
| the large crawl's URLs done | 59,915 | 59,754 | 59,987 | 59,882 |
| its median budget | 691 KiB | 881 KiB | 9,216 KiB | 761 KiB |

**A bug of this fix.** One tenant's crowd cut another tenant's large frontier to the least budget, whose window holds 25 hosts. A crawl that asks for 100 URLs a second does not feel that, so we simulated one that asks for 1,000, on 4,000 hosts with a delay of a second.
The crowd began with 100 URLs each. Now the tenants that have large frontiers divide the quarter that a crowd no longer needs held back: `TestACrowdOfSmallFrontiersLeavesTheLargeOnesAQuarterOfThePool`.
The table gives the large crawl's URLs a second in the second half of one run each, and the pool's highest load.

| | before the crowd counted | once it counted | now |
|---|---|---|---|
| 1,000 crawls in a default pool, 400 s | 897, 158% | 158, 114% | 1,000, 130% |
| 100 in a tenth of that, 400 s | 900, 183% | 155, 112% | 765, 124% |
| the same, 1,500 s | 185, 289% | 133, 297% | 530, 304% |

In the first two runs of the first row the crowd did not stop when it was told to. We first divided the quarter among large frontiers, whoever owns them, but the crowd's own took most of it, and the first row read 205.
A crowd of many tenants can still do that. In the last row the load was typically 135% before and is typically 80% now. We did not find the cause of its peaks, which all three share; the crowd there grows in step.
On real processes, the 1,000 crawls with 8,000 links each took a worker of 512 MiB to 463, in one run.

**Checked independently.** The check of the crowd's fix found that bug. The test of the crowd at rest finds 139% without the fix.
The division of the quarter was checked too. A real frontier kept all its 4,000 hosts in its window beside one tenant's crowd, whether it came before or after that. The division also applies where there is no crowd, and then adds up to a quarter of the pool to the budgets.

**What stays.** Beside 1,000 tenants, that window held 173 hosts if 50 of them had large frontiers, and 26 if 200 had (`TestACrowdOfManyTenantsLeavesALargeFrontierItsWindow`, expected to fail). The peaks of 300% have no test.
