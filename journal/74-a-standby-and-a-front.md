# 74. A standby, and the front of the queue

## The problem
A crawl that lost its holder while the store was slow or away stood still until that was back. In one strict check that cost a crawl with `max_slots` 12 s, or 4.1 points of a share that nothing can repay.
With a good store, a new holder of a large crawl still made up to 102 reads, one after the other, before its first request. There were two candidates: a warm standby, and a takeover of few reads.

## Few reads: the front
The log already came in one round of at most four reads. The rest went to the frontier's trees. So a commit now repeats the next 2,000 or so URLs of the window's hosts, in each checkpoint and whenever half are done (`frontier/front.go`).
Those hosts count as edited, so their records are in the log too, and a front stays true as its URLs are done. URLs that are taken must be kept for it, since it may have no gap.

A background job that the store had failed also stopped its whole crawl, though the window was full. Now only an empty window or a full backlog does.

## The standby has bytes, and no state
The ledger names a second worker, and the holder sends it each piece of log while the same bytes are uploaded. The next holder goes by the head, and takes from a copy only what has the head's place and checksum. So no copy can break promises 1 or 2, and the collector need not know of them.

We did not build a standby that replays the log into a partition of its own. It would double the memory and much of the CPU, to save a replay of 15 to 400 ms. Nor one that mirrors the frontier's objects, which has no bound.
Loading early, while a holder is only suspected, does nothing for a store that is already away.

## Each alone
Seconds without an open request, in the 14 s after a spilled crawl's holder is killed, in simulation with six seeds. The lease accounts for up to 1.5 s.
It is `TestACrawlFetchesOnThoughItLosesTwoHolders...` with one loss and the gaps added up, and [this patch](experiments/74-either-half-alone.patch).

| | each call to the store takes 1 s | the store is away |
|---|---|---|
| neither | 3.2 to 4.6 | 14 |
| the front alone | 2.1 to 2.5 | 14 |
| the standby alone | 2.2 to 3.5 | 14 |
| **both** | **1.2 to 1.5** | **1.1 to 1.5** |

We had expected to keep one. But a standby without the front has a log and no URL, and the front alone lies in the store.

## What it costs
Two clusters ran side by side on the same two cores of a busy machine, one with both halves and one with neither. Runs in turn had differed by 10% from noise alone.

| pages per CPU-second, three runs each | neither | both | cost |
|---|---|---|---|
| 8 giants of 200 hosts, with 10 slots each | 638, 649, 593 | 621, 637, 580 | 2.2% |
| 100 crawls of 1.5 pages a second on 8 workers; every commit is copied (one run) | 285 | 268 | 6.0% |
| the same; each worker copies four small commits a second | 280, 273, 327 | 263, 261, 314 | 4.8% |
| the same; two a second, and idle copies are refreshed after 30 s and not 10 | 289, 292, 273 | 283, 289, 270 | **1.4%** |

A call between two idle processes cost 0.4 to 0.6 ms, where we had guessed 0.15. So a commit of under four pages is mostly copied only once its upload is 250 ms late.
Such a crawl waits for the store if that fails together with its holder, or fails only reads.

## Wrong turns
- **A standby was replaced whenever it ailed.** After a store had lost answers for some seconds, all seventeen long crawls of one worker had the same standby, in its own rack. Now only a lease's end, a bar or a drain replaces one.
- **An ailing standby was passed over.** In an outage only idle workers look well, so the crawl went to one without a copy.
- **Holder and standby can both lose their leases and live.** The head therefore says where the copies lie, and any new holder asks there after 200 ms.
- **The partition kept its checkpoint's bytes,** for a later standby. That raised the charge for a span from under 40 bytes to 96, in memory that cannot shrink. They now lie among the worker's own copies, which also serves a holder whose commit was rejected.
- **A standby that was cut from the store gave up any crawl that had yet to commit.** A large first upload looks the same, at every holder in turn. A probe now decides.

If a worker has no room for a crawl's own checkpoint, a new standby gets nothing until the next one.

## Checked independently
A review found no way for a copy, stale or not, to change what is saved.

`TestACrawlLeavesAHolderThatReachesNoSiteWhileTheStoreIsAway` was given workers of 64 MiB after it had failed by chance, and so its crawl no longer spills. With the former 3 MiB, the crawl stood still for the whole outage in 4 of 195 runs.
With 3 MiB and ample room for copies alone, it did so in none of 276. So the cause seems to be a copy that is dropped for want of memory. No test now has a spilled crawl leave a holder that reaches no site.
