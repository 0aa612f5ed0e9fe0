# 80. The seen-set at ten billion URLs

**The problem.** Each batch of the sieve read every table of the seen tree, and the cache held whole tables, 4 GiB of them. Beyond 250 million URLs every batch therefore downloaded the tree again.
At 2d4cedb a holder fell from 6,800 pages a second to 200 at a billion. A national domain sees ten billion, at 3,500 pages a second, and must have that rate within a minute of a takeover.

## The roofline
3,500 pages a second bring 175,000 links. A tenth lead to other hosts, and a tenth are new. Ten billion keys are 160 GB, and their queue 700 GB. A new holder may read 64 MiB a second, which is 4 GB in its minute.

| way to check a link | what it needs at ten billion | verdict |
|---|---|---|
| keep the tree on the local disk | 160 GB, and 40 minutes after a takeover | too slow to resume |
| filters in memory | 12 GB, and nine links in ten are known, so still need a read to be exact | no |
| a request for each block | 17,500 links to other hosts a second, in each of six large runs: 100,000 requests a second | twenty times what S3 allows a prefix |
| file all links, and pass over the tree with them | no random reads. A lap takes 42 minutes or more, and a page's own embeds wait for it | right for the links that lie apart |
| file links by host, and check a host as it enters the window | 4 MB a second. But a lap of the window takes ten hours, so 600 million links wait, and postponed hosts are never checked | weighed on paper only |
| read the keys of the window's hosts | 550 hosts enter a second, with 8 KB each: 4 MB a second, if they lie side by side | right for the other nine tenths |

## The design
It is the fourth and the last together, and no code asks which host a link has. **Each link pays for 1 KiB of reading,** and an embed or a redirect for 32 KiB.
The cache holds pieces of 32 KiB. Where a batch's links pay for a piece, or it is cached, they are checked at once. The others are filed in sorted runs, and a lap spends what they paid.
So a host of 575 million URLs, a link farm and a small site are all the same case. A tree of under 2 GiB is kept whole, as before.

- **A host's id and its keys begin with the same 24 bits.** The window is an arc of the ring of ids, so its keys are an arc of the tree. The scope's keys all begin with zeros, and take 320 MB for 20 million seeds.
- **Ranks made it safe.** Since [46](46-the-best-way.md) the order in which links are admitted does not change what a crawl fetches.
- **Runs are read side by side,** in three round trips however many there are.
- **Filed links are bounded.** When there is a filed link for every eight keys, the crawl waits for the lap.

## What it gives
    GOMAXPROCS=2 go test ./internal/partition/frontier -run '^$' -bench Billions -timeout 0 -big.seen 1e10

The frontier is real, with the S3 client and the memory of a worker of 2 GiB. The store is another process, which computes tables as they are read, and answers a read after 25 ms at the median and 125 ms at p99.
The state has 20 million hosts, seven in ten URLs pending, a scope from lists, and the filed links of a lap in progress. Two holders take over in turn with empty disks, for 60 to 100 s each.
Each row is one such run, or its first holder, on four cores of an overloaded machine. The means are from the thirtieth second on.

| URLs seen | pages/s | cores | peak memory | reads | uploads | full rate, new links included, after |
|---|---|---|---|---|---|---|
| 1 billion | 3,500 | 0.84 | 363 MB | 100/s, 37 MB/s | 25 MB/s | 20 to 30 s |
| 3 billion | 3,500 | 0.82 | 358 MB | 79/s, 38 MB/s | 21 MB/s | 30 s |
| 10 billion | 3,500 | 0.76 | 375 MB | 97/s, 41 MB/s | 22 MB/s | 30 s |
| the same on a worker of 512 MiB | 3,500 | 0.86 | 285 MB | 94/s, 32 MB/s | 21 MB/s | 30 s |
| hosts of one size, while the whole tree is merged | 3,500 | 0.88 | 443 MB | 70/s, 37 MB/s | 28 MB/s | 30 s |
| one link in twenty to a new host of a farm | 3,500 | 0.88 | 399 MB | 88/s, 35 MB/s | 23 MB/s | 30 s |

3,500 is the rate that was offered. By the times of its batches, the sieve has about a third to spare. By the lap's pace a filed link waits for about ten minutes at a billion, and one to two and a half hours at ten billion.
**No whole lap was run at these sizes, nor any merge of gigabytes to its end.** Nothing was fetched, so the holder's other work is not in the figures.

On real processes, a build with a cache of 16 MiB and shelves of eight tables ran `giant-frontier` through three kills and 40 laps, with three seconds' grace for garbage. It discovered exactly the 1,247,557 URLs that its pages imply.

## Each change, and what failed
| at ten billion | pages/s |
|---|---|
| 861f5a1, where the sieve also made the lap's steps | under 700 |
| the lap is a job of its own, a host's scope is asked for once, and the backlog may be longer | 3,500, while the backlog grows by up to 60,000 links a second |
| a lone embed no longer pays for an index | 3,500, with nothing to spare |
| a batch flushes every 9 MB, not every 3 (these three are 494d179) | 3,500, and the backlog shrinks |

- **Filing everything** (`reachPieces` of zero) also keeps 3,500, with 0.9 cores and 509 MB. But then the embeds of a page's own host wait for a lap too, long after their host has left the window.
- **Filing nothing** did not finish its first batch in 50 s. Our store computes a whole table for each read, which was the limit there, so only the roofline speaks against it.
- We expected the reads to be the hard part. They were right at the first run, and the time went to the sieve's waits: for the lap, for each flush's upload, and for its turn.
- In a crawl with lists every link is unchecked, so none met the cache of recent links, and each cost three lookups of the scope. Hosts that are known to be in scope are now kept in that cache.

## What remains
- **When nine links in ten lead to random other hosts,** the rate is not held. On two cores the sieve passes the links of 2,100 pages a second, or 1,400 with a scope from lists. Four cores give it two turns (6c18517) and 3,100.
  But the merges of filed links then fall behind, and the lap checks under half of what is filed, so we expect 1,200 to 1,500 in the long run.
- **Reads are flat, but not small.** Over half of them are what embeds pay to shorten the lap, and at ten billion a third party's filed embed can still wait for over an hour.
- **A frontier of format 7 keeps its keys.** Its window is no arc, so more links are filed. If it also has lists, its scope lies all over the tree, and beyond 250 million URLs it is about as slow as it was. Neither was measured.
- Reading saved pages again for a wider scope is as slow as in [46](46-the-best-way.md).
