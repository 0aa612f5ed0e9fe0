# 32. A record is indexed as it is captured, and sealed files are merged into volumes

The worker that writes a record also writes its *entry*: URL, status, type, digest, title and length. Sealing sorts the entries into a table beside each file,
and sixteen files are merged into a *volume*, with one table and one key in the ledger. Logs, reports, CDXJ and WACZ are made from the tables as they are sent.
This reverses [decision 20](20-exports-and-monitoring.md), in which a coordinator read the archive when somebody asked.

## The problem
- A crawl's first report or index took six hours a terabyte, at each coordinator, and again after each restart.
- No record could be found by its URL. A renderer needs that while the crawl runs, and deduplication needs it for every page.
- Fifty dashboards and four exports cost 40% of the pages per CPU-second.
- Each sealed file was a key in the ledger until its crawl ended. 500 crawls of three weeks made 504,000 keys, and 193 MB in each coordinator (`git show eb2ae6c:spikes/review/RESULTS.md`).
- WASAPI's first page read every retired crawl of the tenant, whatever time it was asked for.

## Who makes the entry
We built both ways to have an index ready. The loser is 9036021, and caeb0a5 removes it. These are pages per CPU-second in `lab run cost --seed N`, one run after another on a VM of eight cores:

| seed | no index (646c7e9) | **at capture** | at sealing, by reading the records |
|---|---|---|---|
| 71 | 1,618 | 1,602 | 1,215 |
| 72 | 1,612 | 1,626 | 1,180 |
| 73 | 1,928 | 1,756 | 1,492 |
| 74 | 1,823 | 1,771 | 1,297 |
| 75, beside other work | 1,644 | 1,570 | 1,398 |

Reading at sealing loses a quarter, since only inflating a record tells where the next begins. It would also leave the latest half hour unindexed.

**The index at capture costs about 5%, which was the most that we meant to pay, and we cannot show that it is less.** The runs above lose from -1 to 9%. They vary so much that we also ran the two programs side by side
(`--scale 0.5`). Six pairs on a busy machine lost 3.2, 3.9, 3.9, 4.5, 6.0 and 9.2%. Eight pairs on halves of a shared VM lost from -3 to 16%, and 6% on average. We had no quiet machine for this.
A profile of the sealer shows no one cause: compressing the tables is two fifths of the index's work there, and working out the URLs' keys a fifth.

A giant's entries are merged several times. Sealing and merging 20 million took 12 µs for each, and the last merges 2 µs more, where a page costs 550 to 600 µs on the same VMs.

## How an entry travels
A record goes through a borrower's pack, a commit, perhaps a repacked copy or a gap, and a sealed file, while the collector deletes what no log names.
We weighed these on paper, and built the last.

| where the entry lies | why not |
|---|---|
| in the partition's log | Each checkpoint repeats the unsealed spans. A giant's would carry 20 MB of entries, and resuming would read them |
| in an object of its own | Twice the uploads, and a second thing for borrowers, the repacker and the collector to get right |
| in an extra field of the record's gzip header | It needs no plumbing at all. But a lookup in a running giant would read a gigabyte of records to get at 20 MB of entries |
| **right behind its span's records, in the same object** | chosen |

A span has one more field, which does not even name an object. So the collector, the witness and the rules for commits did not change, and gaps keep their entries because they keep their spans.
An entry counts its offset from the end of the record before it. A borrower can thus write it without knowing where the span will lie, and joining two spans joins their entries. The sealer gets both with one read.

Every storm of faults now ends by comparing each index with its download, and fails if a file was sealed without its entries. One storm does so all the while. Three planted bugs were each caught within three runs.

    FAIRSHARE_SEEDS=400 go test ./internal/faulttest -run IndexAgrees

## Volumes
A giant of 20 million URLs has up to 1,400 files, and a lookup cannot read 1,400 tables. The ledger needed to be rid of the same files, so one mechanism does both.

| option | why not |
|---|---|
| A Bloom filter for each file | 25 MB to load on every node that looks, and it does nothing for the ledger or the report |
| One list of files in the store, written again at each seal | The bytes grow with the square of the files: 45 GB for a giant of three weeks |
| Merge as a part of sealing | No new kind of job. But sealing would stop for minutes, and a merge that always fails would stop the crawl |
| **A job of its own, which replaces sixteen keys by one** | chosen |

Merging deletes nothing. So it needs no fence, a download never finds its table gone, and any earlier version is still made of whole tables and a part of one file. The ledger accepts a volume only once the store has
witnessed its parts, since users could not be shown half of one. An ended crawl is merged down to a single volume, so that a lookup for deduplication is one read.
**The price is room: 390 bytes for each of 20 million URLs**, which is 5.5% of a standard page. A crawl of one file pays 2 to 4%.

With 500 polite crawls and a giant, the real ledger, leader and sealers on a simulated clock, and the test playing the holders:

| day | keys for files | before: one for each file | a fresh mirror of the ledger | commit | reading a log | listing all crawls |
|---|---|---|---|---|---|---|
| 1 | 2,061 | 24,720 | 3.0 MB | 135 µs | 16 µs | 1.0 ms |
| 7 | 5,982 | 173,040 | 6.1 MB | 73 µs | 16 µs | 0.4 ms |
| 15, the most | 14,490 | 370,800 | 12.9 MB | 170 µs | 38 µs | 1.1 ms |
| 21 | 3,981 | 519,120 | 4.5 MB | 100 µs | 12 µs | 0.3 ms |

    FAIRSHARE_LONG_CRAWLS=500 go test ./internal/coordinator/upkeep -run LedgerDoesNot -v -timeout 1h

The keys rise and fall like the digits of a counter, with at most 15 on each level. Here all the crawls began together, which is the worst case.

That test has no workers. Another runs a real worker and coordinator for three weeks on the simulated clock, with eleven endless crawls and a small new one every hour. The two share a process, so their parts come from a sampled profile:

| day | pages | URLs | live heap | the worker's part | the coordinator's | goroutines |
|---|---|---|---|---|---|---|
| 1 | 8,492 | 85,000 | 9.1 MiB | 7.2 | 0.7 | 89 |
| 7 | 59,972 | 600,000 | 11.6 MiB | 9.5 | 1.0 | 129 |
| 14 | 120,032 | 1,200,000 | 12.3 MiB | 7.3 | 1.2 | 129 |
| 21 | 180,092 | 1,800,000 | 12.6 MiB | 9.0 | 1.5 | 129 |

    FAIRSHARE_DAYS=21 go test ./internal/faulttest -run Weeks -v -timeout 2h

The worker is flat from the fourth day, when its frontiers have filled their budgets. The coordinator grows by its cache of ended crawls, which stops at 64 MiB.
**This is one run, with 11 crawls and not 500**, and a worker of 32 MiB that neither lends nor fails. It took 38 minutes, mostly for renewals and reports, and shows that nothing grows with time or with pages at this size.

WASAPI skips the volumes that were complete before the time that it is asked for. Ids sort by time, so it reads only the crawls made from an hour before that time on. A crawl that
was sealed later than an hour after it was made leaves an empty object, named for that time, when it retires. Short crawls, which are nearly all, pay no further write.

## Outputs without a disk
The old exporter sorted on disk and kept what it had made. Now an output's text is made from sorted rows, a chunk at a time, and is not kept unless it is small.
To serve a range, a coordinator makes it once and remembers where each chunk begins. A large output is sent whole without that pass, and so without a `Content-Length`.
A WACZ needs the SHA-256 of its WARC, so sealing carries the state of that hash from file to file.

Each row is from an exporter that has just started, without HTTP. The URLs are of a million hosts in no order. Their entries are real, but their records are a few bytes each. *Running* has 50,000 unsealed entries.

| | 20 million, running (15 tables), folder | ended | 3.6 million, running (30 tables), Ceph on a swamped machine | ended |
|---|---|---|---|---|
| report with `?top=20` | 0.08 s | under 0.01 s | 0.77 s | 0.02 s |
| the whole report, 90 MB | 1.84 s | 0.42 s | **2.86 s** | 0.61 s |
| lookup: median, 99th percentile | 0.6, 4.2 ms | 0.1, 0.4 ms | 12, 28 ms | 2.7, 5.7 ms |
| the node's first lookup | 74 ms | 0.4 ms | 405 ms | 8 ms |
| CDXJ: first byte, last | 0.18 s, 13 s | 0.01 s, 23 s | 0.40 s, 8 s | 0.03 s, 11 s |
| WACZ: first byte, last | 0.10 s, 84 s | under 0.01 s, 127 s | 0.18 s, 56 s | 0.03 s, 61 s |

    FAIRSHARE_EXPORT_URLS=20000000 go test ./internal/archive/export -run Giant -v -timeout 30m

Before, the CDXJ's first byte took 211 s and the report's 64 s, and that was after the hours of reading.

### Watching still costs more than we wanted
The aim was 5%. These are from `lab run bench --seed N --set watch.dashboards=50 --set watch.exports=4`, on a VM of eight cores:

| pages per CPU-second (the coordinators' CPU-seconds) | nobody watches | fifty dashboards | and four exports |
|---|---|---|---|
| before, seed 81 | 974 (44) | not run | 634 (162): 35% less |
| before, seed 82 | 875 (45) | not run | 606 (136): 31% less |
| now, seed 81 | 888 (48) | 867 (55) | 731 (93): **18% less** |
| now, seed 82 | 847 (47) | 885 (48) | 763 (71): **10% less** |

Dashboards are within the aim, and exports are not. The lab's four clients download a running giant's whole WACZ, CDXJ or log nearly four times a second between them, each time of a new version.
In a profile, about half of that cost is making the text again, and the rest is reading, hashing and sending the WARC inside each WACZ. No index can save that half.
The coordinators' peak memory in these runs rose from about 420 MiB to between 650 and 790, since they cache up to 160 MiB and collect garbage only at four times their live heap.

We looked again, with three clusters side by side on a busy machine, and four cores for each process. A text of over 4 MiB is made twice, once to learn its length, so we tried streaming from 10,000 URLs on (ab48ffc):

| pages per CPU-second (the coordinators' CPU-seconds) | nobody watches | dashboards and exports | the same, streamed |
|---|---|---|---|
| seed 91, with 235 downloads | 906 (23) | 763 (53): **16% less** | 769 (51): 15% less |
| seed 92, with 175 | 1,004 (18) | 917 (36): **9% less** | 930 (34): 7% less |

One point is not worth a download's `Content-Length`, so that is undone. In a profile, making text took 13 s of the coordinators' 49, reading archives 9 s, and sending 4 s. No part is large enough that halving it would reach the aim.
The cost follows the bytes asked for: a download of a giant takes about a tenth of a CPU-second, and the clients ask for the next at once. Only making them wait would meet the figure.

## Old archives, and damage
A file without a table is read once, by the first coordinator that needs it, which stores a table beside it for all. The same happens to a table that is found damaged. A volume
with such a part has no table of its own, and readers turn to its parts. So damage to an index never keeps files in the ledger, and workers never read records to make one.

`warcinfo` is as long as its text, and every offset counts from its end. So the new fields are written into the crawl's record when it is submitted, and older crawls have none.

## Wrong guesses
- **We expected the code to shrink.** Package `export` did, from 2,535 lines to 1,370. But the formats of entries and tables, volumes and lookups add 2,150, and reading old archives had to stay.
- We first kept titles only in the index. But then a coordinator that had to read the records made another WACZ under the same `ETag`, and a resumed download could mix the two. A record now has its title, and a test holds the two kinds of entry equal.
- The ledger told a sealer to delete its file if no key named it. After a merge no key does, so a late repeat of that call would have destroyed saved pages. We saw it while writing the rule, and a test now repeats the call.
- We pooled zstd's encoders, as we do gzip's. They hold channels, which a simulated clock lets no two tests share. Each table now has its own.

## Limits
- A range of a large output waits for a pass through the index, at each coordinator that is asked: about a second for each million URLs, and four to six for a WACZ.
- Since a large WACZ is sent before its checksum is known, its first member has a data descriptor. `unzip`, Python and `wacz validate` read it. A tool that reads a ZIP only from its start may not.
- A volume's list of its parts is needed to download its range. If that object is lost, the files are still whole, but the list must be restored.
- After a gap, or in a crawl from an older release, sealing does not carry the hash on. A range of its WACZ then waits while the rest of the archive is read.
- An old archive has a table for each file and none above them, so its lookups are as slow as it has files.
- The log names a seed from a seed list by its number.
