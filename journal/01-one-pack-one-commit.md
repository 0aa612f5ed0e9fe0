# 1. One pack and one commit for each worker

Once a second, a worker uploads one object for all its crawls (a *pack*) and asks the ledger, in one transaction, to advance each crawl's
record (its *head*). A page is saved when that transaction succeeds, and at no other moment. This file also covers how often that happens,
and how a crawl's state is kept so that resuming it takes four reads.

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

## The decision
We chose the third. A worker uploads a pack with a checksummed section for each crawl, and then asks for each
head to be advanced if the lease, the token and the previous sequence number still hold.

A commit whose call fails may have been applied, so the same call is repeated until it is answered. When a commit is
rejected, the worker drops what it knows of the crawl and loads it again from the head. Suspending a crawl, handing it over
and recovering from a crash therefore all use the same code, and the rare case is exercised all day.

A suspend first commits what has been fetched. Fencing the worker at once would be simpler, but would throw away up to a second of pages
each time, and draining a worker needs such a last commit anyway. A cancel does fence at once, so that the counts in its answer are final.

## How often to commit
Each commit costs a worker one object in the store, and the ledger one write for each crawl. A longer
interval means that a crash undoes more work, and that counts are older. It does not delay the end of a crawl, or the first
page after a recovery, because those are committed at once.

150 workers with 1,500 polite crawls and 1,350 pages a second on an 8-core VM, with the folder store in
memory; a quarter of the workers is killed. One run each:

    go run ./lab/cmd/lab run scaling --scale 15 --set 'cluster.flags=[--commit-interval=2s]' \
        --set warmup=15s --set duration=48s --set groups.steady.until=10s --set groups.small.at=12s \
        --set groups.small.until=25s --set watch.partitions=10s \
        --set 'faults=[{at: 37s, do: kill, target: worker, count: 37}]'

| interval | objects a second | coordinators, cores | a worker, ms a second | reported as refetched | stretch p99 | recovery p99 |
|---|---|---|---|---|---|---|
| 0.5 s | 311 | 1.17 | 16.0 | 8 | 0.81 | 5.25 s |
| 1 s | 159 | 1.16 | 16.2 | 23 | 0.81 | 5.22 s |
| 2 s | 80 | 1.03 | 14.8 | 33 | 0.81 | 5.10 s |
| 5 s | 33 | 0.85 | 13.8 | 77 | 0.81 | 5.30 s |

An earlier series had small crawls running at the kill. Its CPU figures were in no order (1 s was the
dearest by a third), so the differences above are within the VM's noise. But its stretch p99 was 0.86, 1.14, 1.20
and 1.29: a small crawl that is hit must do its lost pages again, politely. In that series all workers
also committed at the same moment, having started together. Each now has a phase of its own.
A store that charges more for an object, as Ceph does, was not measured.

We chose one second, since the CPU hardly differs and the small crawl's wait does. `--commit-interval` is for stores that
charge by the request. Two things lengthen the interval, to at most 5 s:

- **Many crawls.** At 10,000, applying writes was 18% of the leader's CPU, and every coordinator pays it. The
  ledger advises an interval that would make 4,000 commits a second, and workers round that down to whole
  intervals: 2 s from 8,000 running crawls.
- **A slow ledger.** The interval is ten times as long as the faster of the last two commits. One slow commit
  may be an election, and changes nothing. A coordinator also has two batches of commits in flight, not
  four, since lease renewals queue behind them in raft's log.

### Under overload
60 workers with 7,000 crawls; for 30 s all three coordinators shared one core with two busy loops, which
left each 0.2 cores. One run each; "after" includes [the cheaper reads](17-the-cost-of-a-page.md#a-lightly-loaded-node-spends-its-cpu-on-waking-up), but not the advice.

| | before | after |
|---|---|---|
| leases expired | 0 | 0 |
| pages that clients had seen saved by the 41st second | 62,000 | 188,000 |
| start, p50 and p99 | 4.6, 12.9 s | 2.8, 6.6 s |
| status, p50 and p99 | 774 ms, 2.9 s | 199 ms, 2.8 s |
| the small crawls had finished after | 85 s | 55 s |

Both passed the audit. Nobody is evicted and work goes on, but starts suffer with everything else.

## A log in four pieces
Resuming a small crawl may cost four store requests, whatever its age, and a head has a fixed size.
But a polite crawl commits one page at a time, for hours. A plain chain of commits makes resuming
cost a request for each; a checkpoint each time makes committing cost the whole crawl.

A head names up to four pieces: a checkpoint and three runs of later commits. Protobuf encodings of
a repeated field can be joined by concatenation, so merging pieces is a copy. What remains is when
to merge. The table gives bytes written for each commit, by a crawl that commits every page
(`go test -v -run LogOfAPolite ./internal/partition`, changing `log.keep`). For scale, the records of
a standard page take about 7,000 bytes.

| When all four pieces are in use | 300 pages | 3,000 pages |
|---|---|---|
| Write a checkpoint | 3,659 | 37,065 |
| Rewrite the last piece; checkpoint once that has cost as much as one | 1,273 | 4,399 |
| **The same rule at every piece** | **561** | **1,232** |

We chose the last row. Each piece counts the bytes written after it, and is merged with them when they reach the cost of
merging. This is the ski-rental rule, applied at each level, and takes five lines.

Besides the frontier's changes, the log holds:
- The spans of the archive that are not sealed yet, so that a download needs the head and the same
  four reads, and nothing else.
- The robots.txt rules of the most recent hosts, up to 128 KiB. Without them a recovered crawl spends
  its first turn, and the rest after it, on robots.txt: a whole second of recovery at the default delay.
- The targets of redirected seeds, because they widen the scope.

A partition of 300 URLs, resumed after 250, holds 61 KB
(`go test -v -run SmallCrawlResumes ./internal/partition`).

## Wrong guesses
- **One loop for all of a worker's crawls.** The first sketch walked the partitions and took each one's changes in turn. A crawl that held its
  lock for long (a page with a million links) would have delayed every neighbour's commit, which is what we promise not to do. Instead each crawl
  commits from a goroutine of its own. They all wake at the same instant, and a pack stays open for 4 ms: a slow crawl misses it and starts
  the next. A section over 1 MiB is uploaded by itself.
- **A snapshot in every pack**, the first row of the last table, is what our first design suggested. At 3,000 pages it would write five
  times as much state as archive.

## Bugs that were found later

### S3: two large downloads stopped other tenants' crawls on the worker

**How it showed.** Two crawls each had 2 GiB of a file that went on trickling. Another tenant's crawl then stood still at its first file of over 4 MiB.

**Cause.** The two responses had the disk's only overdrafts, and also counted as using all of it.

**Fix.** An overdraft takes no room from the others, and a tenant gets only one. However full the disk is, a crawl may have its part of half of it, divided first among tenants.
A crawl's first large response has the crawl's quarter to itself, so that several of the default size cannot block each other.

A response still waits if it is larger than its part while two other tenants hold the overdrafts. That part is 1 GiB unless the disk is full.

**Test.** `TestDownloadsThatNeverEndKeepNoOtherTenantsWaiting` in `internal/worker/bulkhead`.

**Cost.** Large responses can take more of the disk than the 4 GiB: a few GiB when many tenants fill it, beside the two overdrafts.

It was checked independently, by reading for ways in which responses could wait for each other while both overdrafts are taken. Nothing more was found.

### e2e 2: a crawl's new loan evicted a download of its old one

**How it showed.** `TestContractOfLongDownloads/on other workers` saw a file asked for twice. In a short form of that test, 10 runs of 30 had a download aborted after about 34 s, although no other crawl ran.

**The cause.** The leader ended a loan, and granted it to the same worker again while the first loan's downloads were still open. The slicer then had two flows of one crawl.
The new one had no slot, so it counted as starving, and a request of the old one was evicted for it. The download began again on another worker.

**The fix.** A flow loses a request only while a flow of another crawl waits (`Slicer.otherCrawlWaits`). None of 30 runs then had an abort.

**What shows it.** `TestACrawlsNewLoanEvictsNoDownloadOfItsOldOne`.

**The cost** is none.

### H11: a page larger than the free disk was fetched again without end

**How it showed.** A response that did not fit on its worker's disk was asked for again every 5 s, for ever, and filled the disk each time.

**Cause.** Such a failure is the worker's and spends no try, and nothing else counted it.

**Fix.** The waits double up to five minutes, and their count is in the log. Once they add up to `host_patience_s`, the URL fails, with a warning. Until then the crawl's `limit` is `disk_full`.

**Test.** `TestAPageThatNoDiskHoldsIsAskedForEverMoreRarelyAndThenFails` in `internal/partition`.

**Cost.** If every worker's disk stays full for longer than that, large pages fail, and need a retry.
