# 15. A frontier of sorted runs in the store, not Pebble

A crawl's queue of URLs and its set of seen URLs begin as maps in memory. When they outgrow their budget they become sorted, immutable files (*runs*) in the store. New links are
checked against the seen-set in sorted batches, by what the literature calls a *sieve*. We wrote this ourselves, because Pebble needed more than a worker's one core.

## The problem
A giant crawl must admit 22,000 new URLs a second, out of 220,000 links, up to 80 million URLs, on the core that
also fetches and serves small crawls. The design chose Pebble, from a spike that gave it three cores
(`git show 4718f21:spikes/frontier/RESULTS.md`). A worker has one.

## Options, on one core
**Pebble**, the spike unchanged: one database per crawl over a lazy file system.

    GOMAXPROCS=1 GOGC=25 MALLOC_ARENA_MAX=1 taskset -c 0 frontier -dir D -bloom=false -spool \
        -batch 1048576 -probers 1 -n 80000000 -window 1000000 grow

**Runs** (`internal/frontier`): three trees of immutable sorted runs that live in the store, for fingerprints,
queued URLs and host records.

    GOMAXPROCS=1 go test ./internal/frontier -run '^$' -bench Grow -timeout 0 -grow.urls 80000000

Both get URLs of 85 bytes on 20,000 Zipf hosts, nine links in ten already seen, and a tenth of the URLs fetched.
Both check that exactly the new URLs were admitted. Each figure is one run on a shared 32-core machine whose load
average was mostly between 20 and 60, and at times in the hundreds. Trust the ratios more than the microseconds.

| URLs | Pebble: µs of CPU per new URL | new/s | Runs: µs per new URL | new/s | core used at 22,000/s |
|---|---|---|---|---|---|
| 1 M | 8.1 | 124,000 | 12.4 | 63,000 | 37% |
| 5 M | 18.8 | 53,000 | 16.3 | 51,000 | 40% |
| 10 M | 24.1 | 41,000 | 16.6 | 49,000 | 41% |
| 20 M | 40.6 | 25,000 | 17.8 | 47,000 | 74% |
| 40 M | 42.2 | 24,000 | 19.9 | 41,000 | 63% |
| 60 M | 46.6 | 21,000 | 18.9 | 41,000 | 58% |
| 80 M | 59.0 | 17,000 | 21.9 | 34,000 | 61% |

The runs' background work rests for a third of the time or more, so their rate is not what a whole core would give.
They reached 80 M in 37 minutes, the pauses for measuring included.

| At 80 M | Pebble | Runs |
|---|---|---|
| peak RSS | 120 MB (`GOGC=25`) | 307 MB (`GOGC=100`; 65 MB live when at rest) |
| stored per URL | 72 B | 119 B |
| uploaded per URL | 710 B | 911 B |
| checkpoint and changes | 63 KB | 333 KB; at most 679 KB |
| first URL after a resume, at 5 ms a request | 24 requests, 1,266 KB, 218 ms | 11 requests, 108 KB, 75 ms |
| local disk | unbounded | a cache of 4 GiB |

The comparison is not even. Pebble's CPU includes making up the links, which the runs' leaves out (about 3 µs).
The runs do more: they keep each URL's referrer and path, which nearly doubles an entry; they commit every second,
unchecked links included, where the spike has no log at all; their store really writes and syncs; and they ran the
full load all the way, and downloaded the seen-set again after every row, where Pebble had it only for the last
million before each row. With batches of 256k and the full load all the way, Pebble took 34.4 µs at 20 M.

Other shapes, for the runs:

| | µs per new URL | new/s | core used at 22,000/s | peak RSS | uploaded per URL |
|---|---|---|---|---|---|
| 20 M on one host (`-grow.hosts 1`) | 10.7 | 71,000 | 48% (19 to 30% up to 10 M) | 190 MB | 458 B |
| 10 M on a million hosts, links uniformly random (`-grow.hosts 1000000 -grow.uniform`) | 25.9 | 32,000 | 73% | 286 MB | 1,187 B |

A crawl of 300 URLs takes 86 KB of heap and a checkpoint of 2.4 KB (`TestSmallCrawlNeedsNothingButALittleMemory`).

## The decision
Runs. At 80 M Pebble needs more than the whole core, and stops its caller for up to 20 s. It also cannot be cut
into slices, and by default ends the process on corruption. The price is a storage engine of our own, of about
3,800 lines, which a model-based test holds to a trivial reference through crashes, store faults, a spoilt cache
and collection without grace.

## Wrong guesses, and what is not met
- I expected a wide margin and less code than the lazy file system. The margin appears only beyond 10 M URLs, and
  the code is far longer than the spike's, though much of it (the window of hosts, cuts, the backlog, pacing) would
  be needed over Pebble too.
- The aim was well under half a core at 22,000 a second. That held on one host, and narrowly up to 10 M on many.
  It did not hold beyond, on this machine. The last column is a window of 15 s straight after a burst, so it
  includes whatever merges the burst left behind.
- Those merges ran flat out. They now rest for three times as long as they compute, unless runs are piling up. On
  one host at 20 M the last column went from 67% to 48%, in one run each, under different load. The one-host row
  has that change; the other figures are from commit 0297af5, before it.
- A commit cannot wait for the sieve, so most links that pass the cache of recent ones are uploaded unchecked.
  That, and the merges, is why uploads are no smaller than Pebble's, which had no such log.

## Queues for a million hosts
Each host's URLs leave in order, and are done in any order. A crawl may have one host with 20 million URLs or a
million hosts with a few each, and its checkpoint must stay at hundreds of kilobytes either way.

These were weighed on paper; only the last was built.

- **One queue of append-only chunks**, feeding per-host queues in memory, as in Mercator. Nothing is ever
  rewritten. But a small host's URLs lie behind millions of a large host's, which politeness lets out at one a second.
- **Chunks, with a chain of pieces for each host.** With 20,000 hosts and 13,000 URLs to a flush, most pieces are
  one URL. The chains become as large as the queue, and every URL costs a random read.
- **A table of hosts that numbers each host's URLs.** Counts are exact, but every flush needs the record of every
  host that it touches, which is a pass over the table.
- **Runs sorted by host and by a crawl-wide number, and a tree of host records.** A record says "these few, and
  all from this number on, are pending". Finishing a URL changes only the record. Admitting one writes a record that
  merely adds to the one before, so it reads nothing.

We chose the last. It pays for merges of the queue (an eighth of a hot frontier's CPU in a profile at 5 M, for all three
trees), and the number of waiting hosts is an estimate. The number of waiting URLs is exact, and that is enough to
know when nobody waits. Then a new host enters the window at once, so crawls with few hosts never sweep.

A merge writes one table at a time, and is part of the tree meanwhile. So it needs no double space, names no
object that a commit does not, and goes on where it was after a change of holder.

### What failed
- The first estimate of waiting hosts came from how densely the sweep met them. A window that fills before the
  first sweep has met none, and the estimate was 1 for 173. It now comes from the hosts tree.
- I judged that done URLs could wait for an ordinary merge. In 7 of 50 runs of a test the queue was then more than
  half the size of the seen-set, with a twentieth of the URLs pending. A queue that is mostly done is now rewritten.
- Breaking the code on purpose in eight places showed two that no test noticed: a flush that trims a host during a
  load, and a merge that replaces what a load is reading. Each now has a test that stops the load halfway.

## The hash and the compression
The first spilled frontier (commit 3b662b6) used half a core at 22,000 new URLs a second, at only a million URLs.
In its profile, fingerprints took 21% of the samples and zstd 28%. Sorting and probing, which I had expected to
dominate, took a few percent.

    GOMAXPROCS=1 go test ./internal/frontier -run '^$' -bench Grow -grow.urls 5000000 -grow.steady 10s -cpuprofile cpu.prof

All figures are single runs on a busy shared machine.

### Fingerprints
Sites choose URLs, so the hash must be keyed and strong. For a URL of 85 bytes, in a throwaway benchmark:

| | ns |
|---|---|
| SHA-256 of key and URL, with the processor's SHA instructions | 162 |
| AES-CBC-MAC through `cipher.Block` | 104 |
| **GMAC, then one AES block** | **89** |
| GMAC alone, which is linear | 73 |

The host was hashed with SHA-256 too, for the 24 bits that keep a host's fingerprints together. Exactness does not
rest on those, so they now come from seeded xxh3 (12 ns). That leaves 104 bits to tell one host's URLs apart: the
odds of any collision among 80 million are below one in 10^15.

### Blocks
Run side by side. zstd is commit 1ccbc24.

| | zstd, fastest | **S2** |
|---|---|---|
| µs per new URL, to 1 M and to 5 M | 15.7, 18.4 | 13.9, 17.3 |
| core used at 22,000/s | 47%, 71% | 38%, 55% |
| stored per URL at 5 M | 99 B | 115 B |
| uploaded per URL at 5 M | 424 B | 534 B |

S2, because the holder's core is what limits a giant, and a URL's bytes are small beside its page's. Checkpoints
and changes stay with zstd: they are written once, and their size is what a resume reads.

## On real processes
All runs are on one 8-core VM with a folder store, and workers of one core and 512 MiB.

### Resuming
A worker logs `resumed` at a partition's first request, with the time since the assignment arrived and the reads from
the store until then. To reach 80 million URLs in ten minutes, half of each page's links are new here, not a tenth.

    go run ./lab/cmd/lab run giant-frontier --set duration=580s --set groups.giant.site.fresh=500 \
        --set groups.giant.max_pages=180000 --set 'faults=[
          {at: 9s, do: kill, target: holder, group: giant, disk: wipe, for: 10s},
          {at: 570s, do: kill, target: holder, group: giant, disk: wipe, for: 10s}]'

| run | URLs at the kill | to the first request | reads | bytes |
|---|---|---|---|---|
| first, with four kills | 1.1 M | 9 ms | 92 | 1.3 MB |
| | 17 M | 6 ms | 97 | 1.3 MB |
| | 44 M | 22 ms | 61 | 1.1 MB |
| | 75 M | **30.5 s** | 4,437 | **1,757 MB** |
| second | 1.1 M | 10 ms | 190 | 1.1 MB |
| | 86 M | 16 ms | 17 | 0.4 MB |

Both ended with exactly the URLs that their pages imply: 90,650,206 and 90,032,929. A store across a network adds
its latency for each read that the first URL needs, which was not measured here.

The 30 s were a fault that no test of the frontier alone had shown. The sieve had fallen behind, so the backlog was
full; a full backlog stops fetching; and it cannot shrink until the seen-set has been downloaded. Now the backlog that
a new holder finds counts apart from its budget, up to three budgets, and that room goes at half the sieve's pace. We
do not know that the backlog was full at the second run's kill; `TestGiantThatDiedWithAFullBacklogResumesAtOnce` makes sure of it.

Each worker downloads at 64 MiB a second at most, and the leader divides `--warm-rate` among those that are doing so.
An eighth of it is spread over all workers, so that none waits for the leader to begin. Rates follow within one report,
and never go below 256 KiB a second. The division has a unit test, and has not been measured with many giants at once.

### Ending
A crawl that finished by `max_pages` had discovered 19,991,401 URLs where its pages implied 20,000,001. Nothing was
lost, but nobody sieves a partition that has been given up. So:

| ending | waits for the sieve |
|---|---|
| finished, or paused by `max_frontier` | until it is done; nobody is in a hurry |
| suspended | up to 5 s, without making requests |
| handed over | no: the next holder carries on, and it is the one to finish or pause the crawl |
| cancelled | no: cancelling fences the holder, so that counts are final at once. `discovered` may stay short |

`max_frontier` counts URLs known to be new. While the backlog could take a crawl past it the sieve hardly rests, so
the limit is passed by what arrives during one batch, not by seconds of links. It was later passed by 10% all the same;
[34](34-millions-of-seeds.md#how-far-discovered-trails-and-max_frontier) tells how that was mended.

### Neighbours
A giant with 32 slots used to run them all on its holder, and its reported cost left out its sieve and its parsing, so
the planner did not see the holder as hot. With both counted and its fetching spread, the holder's core went from 43%
to 22% at 31,000 URLs a second, and three borrowers took about 10% each.

    go run ./lab/cmd/lab run giant-frontier --set duration=335s --set groups.giant.max_pages=110000 --set 'faults=[]'

| the same VM, 1,553 starts each | start p50 | start p99 | stretch p99 | worst share in 5 minutes |
|---|---|---|---|---|
| with the giant | 7 ms | 51 ms | 0.97 | 98.9% |
| without | 7 ms | 35 ms | 0.96 | 99.7% |

**Start p99 is not within 10%.** In the slowest hundredth, the wait for the coordinator's answer grew (median 32 to
54 ms), and the time from there to the first request did not (10 to 11 ms). The ledger shares one disk with the store
here, which is the likely cause; we have not separated them. On other VMs p99 was 16, 33 and 37 ms with a giant, and
once 24 ms without, so this percentile also varies by more than the 10%.

## Bugs that were found later

### L7: one redirect paused a crawl as damaged, for good

**How it showed.** A seed redirected to `http://a%E2%89%A0b.test/`. At its next resume, `PATCH` or change of holder the crawl was paused with `damaged_state`, and its frontier was out of reach.

**The cause.** The URL library turned that name into Punycode, and then refused its own result. The target was committed as a seed, every holder normalised the seeds again, and a failure counted as damage.

**The fix.** `weburl` now reads credentials and names itself, with the standard's rules for international names, and accepts an odd authority only if it normalises to itself.
A stored seed that is no URL any more is left out of the scope, so no later change of those rules can do the same. A crawl that is stuck already needs only a resume.

The other things that a site can put into a log were read for the same fault. Robots rules that cannot be decoded are fetched again, cookies and URLs are ASCII, and none is judged again on loading.

**Tests.** `TestNoRedirectMakesACrawlUnloadable`. The examples, the random test and the fuzz target of `weburl` now also check that every URL normalises to itself.

**The cost.** None in formats. Names such as `a.+0`, which the library took for addresses, are now names, as the standard says.

**Checked independently** on real processes. f72ae09 left a crawl paused with 12 of 62 pages. This release, started on the same data, finished it after one resume, with one record of each URL.
Of 245,000 random authorities, none that the old library accepted is now refused or spelt differently.

### H3: ordinary crawls took a worker beyond its memory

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

#### A crowd of small frontiers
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

### H9: hosts that waited for a redirected robots.txt stopped a wide crawl everywhere

**How it showed.** 108,000 parked domains redirected their robots.txt to one host, which answered once a second, and the crawl's good sites came almost to a stop.
A later bound on the hosts in hand spared a site that was being crawled already. But any host that came later, or ran dry for a moment, still waited behind the parked ones for hours.

**Cause.** Each waiting host kept a URL in hand, and with it one of the places in the frontier's window.

**Fix.** At most 32 lookups wait at one host. A further one is dropped, and its host gives its URLs back to the frontier, which keeps only the host's id and passes it by.
Those hosts are recalled in order as there is room, and ask for their robots.txt again. The ids may take a quarter of the frontier's memory, which is about 350,000 hosts on a default worker. Beyond that they wait as before.

**Test.** `TestHostsThatWaitForARedirectedRobotsFileStopNoOthersAndLoseNothing` in `internal/partition`.

**Cost.** One more request for robots.txt to each such host, and another after each change of holder.

It was checked independently with a host that is quick, one that is dead, and a PATCH to ignore robots.txt. Only 16 hosts came back a second, so a crawl of 12 s took 103 s if that host was quick.
Each lookup that gets its turn now recalls another, and ignoring robots.txt recalls all: `TestHostsThatWerePutBackReturnAsFastAsTheyCanBeServed`.
