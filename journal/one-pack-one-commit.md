# One pack and one transaction for each worker

## The problem
A page counts as saved once its records and its links are durable together, and a crash must
leave each saved page in the output once. Heritrix shows the price of getting this from periodic
checkpoints: after a SIGKILL it refetched about 11,000 pages, and its count fell from 32,311 to
21,326 (`git show 4718f21:spikes/peers/RESULTS.md`). We want a commit every second or so, for
10,000 crawls.

## Options
The figures are from `4718f21:spikes/{ledger,objectstore}/RESULTS.md`.

| | Store | Ledger |
|---|---|---|
| An object and a transaction for each crawl | 10,000 PUT/s at 9 ms of Ceph CPU each: 90 cores, where all the work on a page costs 0.35 ms | 10,000 txn/s, which is where one etcd group saturated (p99 444 ms at 12,000, collapse at 15,000) |
| One of each for a worker, fencing only the worker | 1,000 PUT/s | 1,000 txn/s, with room for 8,000. But a partition cannot be moved off a live worker |
| **One of each for a worker, fencing each partition** | 1,000 PUT/s | 1,000 txn/s of ten heads, with room for 5,000 |

## Decision
The third. A worker uploads a pack with a checksummed section for each crawl, and then asks for each
head to be advanced if the lease, the token and the previous sequence still hold.

A shared pack couples crawls, which is what we promise not to do. The first sketch had one loop that
walked the partitions and cut each in turn, so a crawl that held its lock for long (a page with a
million links) would have delayed every neighbour's commit. Instead each crawl has a committer of its own. They all wake
at the same instant, and a pack stays open for 4 ms: a slow crawl misses it and starts the next. A
section over 1 MiB goes up by itself.

A commit whose call fails may have landed, so the same call is repeated until it is answered. A
rejected one costs the partition's memory, which is reloaded from the head. Suspending, handing over
and recovering from a crash are then one path, and the rare one is exercised all day.

## Suspend flushes, cancel does not
Fencing at once on suspend would be simplest, but would throw away up to a second of fetched pages
each time. Draining a worker needs a flush anyway, so suspend uses that: the holder stops, commits
and releases. Cancel fences at once, so that the counts in its answer are final.
