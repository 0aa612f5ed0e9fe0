# 289. What one tenant takes

Bugs [742](bugs/742-specs-fill-coordinator.md) and [167](bugs/167-busy-tenant-slows-others.md) list ways in which one tenant costs the others. Figures from real processes are from four cores of a crowded machine.

## Long seeds
A tenant submitted 270 crawls, each with 1,000 random seeds of 1 KB. The coordinator began at 68 MiB, and peaked at 1,104.

| option | what it does |
|---|---|
| compress the seeds | Nothing for seeds that are random. Not built |
| make the snapshot as a stream | It could save two of five copies, and only while a snapshot is made. Not built |
| move every spec to the store | Each start would wait for the store, which a start has just ceased to do. Not built |
| seeds of over 256 KiB become a list | All 270 crawls were taken, and the peak was 203 MiB, in one run. But a crawl that ends early loses its seeds, so this was [taken out](bugs/2711-long-seeds-lost-with-their-list.md) |
| **charge each copy** | It bounds patterns and seeds alike. With a secret header, 55 such crawls were taken, and the peak was 415 MiB |

A crawl's first KiB is charged once. Five times would refuse a full queue of 100,000 ordinary crawls. A schedule keeps its seeds as before, since its own bound is 32 MiB.

`TestTenantCannotFillTheLedgerWithSuspendedCrawls` wanted 250 to 256 crawls of 1 MiB to fit. It now wants 50 to 52. `TestContractOfBounds` counts five times too.

## Small suspended crawls
A suspended crawl counts against no limit but the tenant's 256 MiB, where the smallest was charged under 2 KiB. So about 150,000 would fit. A tenant submitted and suspended crawls of one seed, in one run each:

| a suspended or paused crawl is charged | crawls | the coordinator's peak, from 65 MiB |
|---|---|---|
| its bytes | 22,177 when the run ended, none refused | 943 MiB |
| 16 KiB more, a guess from the live heap | 14,867 | 689 MiB |
| **40 KiB more** | 6,300 | 394 MiB |

These charges refuse only new crawls and larger settings. A tenant that suspends a long queue can still resume, cancel, make tokens and use idempotency keys.

## A burst of runs
6,000 schedules of one tenant were due at once, and were made at the cluster's 320 a second. The coordinator used 0.15 to 0.27 of a core meanwhile, and another tenant's six crawls each started within 20 ms. No function stood out in the profile, so nothing was changed.
The schedules took 117 MiB of the coordinator, and their queued runs 143 more. The tenant's `max_queued` had been raised for that.

## Runs behind runs
In a full cluster a run now takes a place from the busiest tenant's runs, as a person's crawl does. People's crawls go on until the tenants are level.
Runs stop at half. Otherwise, at midnight, each place that the queue gave to the busier of two tenants could be taken back at once. That was reasoned, and not measured.

## Requests that have just begun to hang
To evict any request after 0.3 s had cost the simulations 16% more aborts. The short wait now holds only if the worker's last slot is taken, one tenant has over half of the open requests, and the crawl that waits is another's. Only that tenant can lose so young a request.
