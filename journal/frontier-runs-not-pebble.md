# A frontier of sorted runs, not Pebble

## The problem
A giant crawl must admit 22,000 new URLs a second, out of 220,000 links, up to 80 million URLs, on the core that
also fetches and serves small crawls. The design chose Pebble, from a spike that gave it three cores
(`git show 4718f21:spikes/frontier/RESULTS.md`). A worker has one.

## The options, on one core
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

## The choice
Runs. At 80 M Pebble needs more than the whole core, and stops its caller for up to 20 s. It also cannot be cut
into slices, and by default ends the process on corruption. The price is a storage engine of our own, of about
3,800 lines, which a model-based test holds to a trivial reference through crashes, store faults, a spoilt cache
and collection without grace.

## What was wrong, and what is not met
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
