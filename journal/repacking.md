# Repacking: slow crawls leave the packs of their rounds

## The problem
A polite crawl puts a page or two into each round's pack, and is sealed after half an hour. That cost two things.
The pack lived that long, with the sections of giants that had been sealed long before, which
[filled three stores](the-store-needs-slack.md). And each page or two was a read of its own when it was sealed.

On paper, the design target (350 MB a second, rounds of 2 s) asked this of the store:

| | before | now |
|---|---|---|
| writes a second, and later as many deletes | 500 packs, and some 250 for small crawls and frontiers | 17 more |
| reads a second to seal 9,600 slow crawls | 4,500 | about 300 |
| reads a second to seal giants | two for each section | one: 500 to 1,500 |
| reads a second of logs, by the collector | up to 670 | the same |
| bytes written | twice | twice; slow crawls' three times, 6% more in all |
| held a second time | up to 30 minutes of pages: 540 GB | 1 to 2 minutes, and up to 30 of the slow crawls' |

## Measured
`lab run slack --set store.metered=true` is about a hundredth of that: 12 workers, 3 giants, 115 slow crawls, and 4.4 MB a second
for nine minutes. We listed the store every 15 s. *Extra* is what it held beyond the archives, from the sixth minute on. One run
each, on a shared machine; all passed the audit.

| | extra MB: mean, most | files | writes | reads |
|---|---|---|---|---|
| before (3023e40) | 576, 1,041, and **never freed** | 281 | 4,959 | 17,822 |
| before, with `--seal-age 2m` | 316, 604 | 751 | 5,597 | 45,571 |
| before, but a section over 64 KiB is an object of its own | 179, 311 | 280 | 8,759 | 22,248 |
| **repacking** | 276, 553 | 289 | 5,180 | 16,242 |
| repacking, with `--gc-grace 30s` | 223, 554 | 289 | 5,211 | 18,369 |
| and `--seal-size 100MB` too | 221, 300 | 299 | 5,184 | 17,941 |

Before, only the largest giant had been sealed by then, once. Its gigabyte was 90% of the extra; frontiers were 7%. At this size most
reads are the collector's, which do not grow beyond 670 a second. Only the second row has sealed the slow crawls.

To have everything sealed, we ran it for three minutes on Ceph, with `--set duration=3m --set settle=30s` and `--store-pids`:

| | writes | reads | MB written, read | Ceph's CPU-seconds | workers' | largest worker |
|---|---|---|---|---|---|---|
| before | 1,872 | 16,772 | 1,862; 1,661 | 61.1 | 132.1 | 136 MiB |
| now, with the faster sealer below | 1,934 | **3,761** | 1,981; 900 | **41.8** | 133.3 | 151 MiB |

## The options
- **Seal everything sooner.** It needs no code, but a polite crawl makes 720 files a day, each a key in the ledger. The reads stay.
- **Large sections alone** (one number in `shipper.add`). It holds the least, and keeps files of 1 GB. But it makes three quarters
  more writes, and then deletes, which are what Ceph finds dearest. The reads stay.
- **Seal from a copy on the holder's disk.** Not built. It saves the reads and frees no pack, and the copy is lost with each move.
- **Repack.** A holder keeps what its slow crawls commit, and about once a minute stores it again, crawl by crawl, in one object.
  Each crawl's next commit names the copies. This frees the packs, and a minute of a crawl becomes one read, for downloads too.

We first meant to replace a minute's spans by one. But a seal that is under way may end in the middle of it. So every span keeps its
start, length and checksum, and only its place changes; a copy with another checksum is ignored. Readers join neighbours
themselves, and work out the checksum of the whole from those of the parts.

The collector needed no change: a copy is named by a fenced commit, and checked against the floor like any other object. The period
is four generations, so the seeded fault tests and `lab run garbage` repack every few seconds. They pass (200 seeds; the store ended at 1.01
times the archives), and the former catch a worker that names copies which it never stored.

A crawl of over 64 KiB a second is not copied. Its file is sealed after one to three minutes instead, once it has 100 MB.
So giants' files are now mostly smaller than 1 GB.

## Frontiers were named ahead for no reason
Each object of a frontier was named 20 µs for each URL into the future, so that a long merge could still commit. We meant to keep
that for merges alone. But a merge commits table by table, and each is named when it is complete. The rule is gone. In
`lab run giant-frontier` cut to 11.5 M URLs, frontier objects and logs took 1,040 MB before and 651 MB now, and the gap grows with the frontier.

## Could a giant be sealed as fast as it crawls?
It could not. A giant of 10,000 pages a second makes 70 MB a second. Sections of 200 KB on Ceph, with 15 ms added to each read; one core, three runs
on a swamped machine (`go test ./internal/archive -run - -bench SealGiant -cpu 1 -benchtime 4x`):

| | MB a second | reads for 1,000 sections | Ceph's CPU-seconds |
|---|---|---|---|
| 8 reads at once, then send, and all of it twice | 21; 21; 27 | 2,001 | 33; 34; 32 |
| 32 at once, and the next window while this one is sent | 41; 54; 43 | 2,001 | 33; 34; 31 |
| and signed chunk by chunk, so read once | 32; 89; 71 | 1,001 | 25; 24; 24 |

So it is now about as fast as such a giant, with little to spare. One of 1,000 pages a second was never in doubt, unless the store queues.

Objects over 16 MiB therefore go up in [signed chunks](object-store.md). Ceph refuses a flipped bit in the first, a middle or the last one.
Over HTTPS the library signs no chunks, and TLS alone protects them on their way.

## Could the collector keep up?
This is from the code, not from a run of that size. It has some 750 deletes and 670 reads to make each second. On a store that queues,
`store.Yielding` left it one open call: 20 to 50 a second. It now keeps one for every ten workers ([later](fifty-thousand-pages-a-second.md), four). And a generation began only between
passes, so slow passes lengthened the grace, which left more garbage. Generations now keep their own time.

## Checked independently
Someone else read these changes against sealing, downloads, the floor, takeovers and lost answers, and found no way to lose a page. They found two other things.

- **The seeded tests hardly collected near a copy.** Each of 24 storms moved 10 to 110 spans, but a copy is named a minute ahead, and most crawls were
  sealed by then. A collector that ignored moves survived 176 runs. Crawls that last for minutes did not show it either, since their next checkpoint came
  first. With one that also waits out a long `Retry-After`, 8 seeds of 12 did. The real code passes 60
  (`FAIRSHARE_SEEDS=240 go test ./internal/faulttest -run MinutesOfRepacking`).
- **One crawl's damage counted against the gateways.** A large file is now first read as it is sent, so a seal that met a bad span was tried at three
  gateways, and had them avoided. An error of the upload's own data now ends the call at once.

## Limits
- A crawl between 64 KiB and about 1 MB a second still keeps its worker's packs until it has 100 MB: up to 26 minutes.
- A slow crawl's pages stay in their packs if a borrower fetched them, if their holder died within the minute, or if the
  4% of a worker's memory that this may use was full.
- A repacked object lives until all its crawls are sealed, so slow crawls' pages can still be there twice for `--seal-age`.
- A release from before this change does not know of moved spans, and [lost pages](mixed-versions.md) beside a newer one. They now refuse each other.
