# 32. A record is indexed as it is captured, and sealed files are merged into volumes

The worker that writes a record also writes its *entry*: URL, status, type, digest, title and length. Sealing sorts the entries into a table beside each file,
and sixteen files are merged into a *volume*, with one table and one key in the ledger. Logs, reports, CDXJ and WACZ are made from the tables as they are sent.
This reverses [decision 20](20-exports-and-monitoring.md), in which a coordinator read the archive when somebody asked.

## The problem
- A crawl's first report or index took six hours a terabyte, at each coordinator, and again after each restart.
- No record could be found by its URL. A renderer needs that while the crawl runs, and deduplication needs it for every page.
- Fifty dashboards and four exports cost 40% of the pages per CPU-second.
- Each sealed file was a key in the ledger until its crawl ended. 500 crawls of three weeks made 504,000 keys, and 193 MB in each coordinator (the spike `review`†).
- WASAPI's first page read every retired crawl of the tenant, whatever time it was asked for.

## Who makes the entry
We built both ways to have an index ready. The loser was 9036021†, and caeb0a5† removed it. These are pages per CPU-second in `lab run cost --seed N`, one run after another on a VM of eight cores:

| seed | no index (646c7e9†) | **at capture** | at sealing, by reading the records |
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

We looked again, with three clusters side by side on a busy machine, and four cores for each process. A text of over 4 MiB is made twice, once to learn its length, so we tried streaming from 10,000 URLs on (ab48ffc†):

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

## Bugs that were found later

### L5: WASAPI's lists silently left files out

**How it showed.** A backup that followed `next` missed files if a crawl was deleted meanwhile, or if a second coordinator held an older list.
A crawl whose stored record was damaged or missing was left out without a word. It could not be deleted, and a missing one was a 404.

**The cause.** Pages were offsets into whichever list the coordinator had made last. A retired crawl's record, its mark in its tenant's list, and a volume's list of files were each one object.

**The fix.** `next` has a cursor with the last file and a random name for the walk, and a coordinator uses only a list that it made for that walk.
Each of those objects has a spare, and lists take in both, so one lost object costs nothing. If both copies of a record are gone, the crawl is known as damaged by what else it left, and can be deleted.
WASAPI then lists all other files, and its last `next` is an error. A field alone would not do, since WASAPI's clients do not know it.

**Tests.** `TestAWalkYieldsEveryFileThatWasThereAllAlongOnce`, `TestWASAPIsNextPageIsNotShiftedByADeletion`, `TestNoOneObjectCostsAnEndedCrawlItsPlaceInAListOrItsOtherFiles`,
`TestACrawlWithoutAReadableRecordIsKnownAsDamagedAndCanBeDeleted`, and `TestContractOfDamage/its_record`.

**The cost.** With [H8](#h8-sealed-files-piled-up-in-the-ledger-and-wasapi-read-every-crawl), a retired crawl is six small objects where it was two, and a list of old crawls takes twice the listings. A page that is asked for by number alone makes its list afresh.
Crawls that an older release retired have no spares.

**Checked independently,** with clients that count pages and with the operator's token, which found two more holes. The page after the last, asked for by number, was empty although files were lacking, and its `next` never null; it is now the same error.
And the operator's WASAPI left out a crawl whose record was missing. A list that reads all crawls now lists the tenants' marks too, at two listings for each 1,000 crawls.

**The operator's `GET /v1/crawls`** still left out a crawl whose record was missing, since that list was the records themselves. To merge all tenants' lists for each page would take thousands of listings.
So a retiring crawl now leaves an empty mark under `ended/everyone/` too, and the list takes in both. Each new leader goes once through the tenants' marks, and adds one for each crawl of an older release, even if its record is gone by then.
Until it has come to such a crawl, at a small read and two writes for each, the list is as it was.
The tests are `TestTheOperatorsListOfCrawlsNamesOneWhoseRecordIsMissing` and `TestTheOperatorsListNamesAnOlderReleasesCrawlWhoseRecordIsMissing`.
It costs a seventh object for each retired crawl, six listings in place of four for a page of the operator's that reaches the store, and in each term two listings in the background for each 1,000 retired crawls.

**Checked independently,** with an upgrade from f72ae09 on Ceph and on a folder, and with a slow store. The leader's pass trusted a listing of any age, and its writes had no time limit, but the ledger remembers a deletion for only an hour.
So a crawl that was deleted during a slow pass came back as a damaged one, in its tenant's list too. The pass now looks for each mark again, and gives each crawl a minute (`TestAnOlderReleasesCrawlThatIsDeletedDuringASlowPassStaysDeleted`).

That fix was checked independently, by reading, for a deletion before, between and after the pass's calls. Marks that land late are removed when the deletion expires, since its objects are then deleted once more. No defect was found.
Its test fails with the fix undone. In 100 simulated runs with slow calls, lost answers and new leaders, no deleted crawl came back, and no other lacked its mark.

### H8: sealed files piled up in the ledger, and WASAPI read every crawl

**How it showed.** Each sealed file of a running crawl was a key in the ledger. WASAPI's first page read the record of every retired crawl, even to answer that nothing was new, and kept all files in memory.

**The fix.** [Volumes](32-index-at-capture.md) merge sixteen files into one key, and sixteen of those again. A list with `crawl-time-after` had come to read only the crawls of the hour before that time.
Now every crawl leaves a mark with the time of its last seal when it retires, so a list reads only the crawls that can have a file in it. A list keeps at most 200,000 files in memory, and goes on from its cursor.

**Tests.** `TestAskingForNewFilesReadsNoRecordOfTheLastHour` and `TestFilesAreFoundByTimeWithoutReadingOlderCrawls`. The others in `upkeep/weeks_test.go` bound the ledger's keys.

**The cost.** One more empty object, and its spare, for each crawl. A list without a time still reads all of the tenant's crawls, since WASAPI's `count` is of all pages. [Format 8 mended that](85-the-catalog-in-segments.md).

**Checked independently,** by review of the marks' bounds in time, and by reading the last hour's crawls again, which fails its test.

**Counted from outside,** on a busy machine, an empty answer beside 1,200 ended crawls once seemed to cost 641 reads where it costs 4. That count takes in every read of the coordinator while the call lasts.
Six more runs on shared cores noted the objects' names, and two had such a count. In both, the coordinator was already making over 400 reads a second before the call, and none of the reads was of a crawl's record: nearly all were of the mark that proves whose store it is.
The call itself took 2 s and 4 s then.

Four later runs, side by side on two cores, noted every request. In each the call made four listings and read no record, although two of the runs counted over 2,000 reads.
Ended crawls were still being moved to the store, a Python stand-in, which was swamped: in those two runs a listing sent straight to it took 14 s and 77 s.
So the count measures how long the call waits beside upkeep. Upkeep may have yielded too little, as in [store 5](02-packs-and-sealing.md#store-5-upkeep-had-to-learn-twice-that-a-store-is-uneven); we did not check that.

### review 5: a lookup missed URLs behind 1,000 others with the same key

**How it showed.** A review found it. The index files a URL under the key that replay tools use, which leaves out a session's id. A lookup read at most 1,000 rows of one key from each table, and said nothing of the rest.
So `/cdx` left the later ones out, a renderer could not find them and warned, and a retry or a deduplicated crawl stored them again. The WARC, the CDXJ and the WACZ had them all.

**The cause.** The rows of one key are in the order of their times, so finding one exact URL means reading them all. The bound kept a site from making each lookup read its crawl's whole index.

**The fix.** A lookup that reaches the bound now says so (`ErrCrowded`), and its two callers go on in other ways. No format has changed.
- To find one URL, a node reads the key's rows once for each table, and keeps in its index cache a hash of each URL with the second of its fetch (`archive/crowd.go`). Later lookups read only the rows of that second.
- `/cdx` goes through all of the key's rows in its tenant's turns, and keeps only those that can be in the answer. So `limit` and `closest` hold for any number.

**Test.** `TestAURLIsFoundAmongAnyNumberThatDifferOnlyInTheirSession` in `archive/export`. It used to count what the bounded lookup returns, and now asks both callers, before and after sealing.

**The cost.** There is none for keys with up to 1,000 URLs. With 100,000 URLs under one key and a store in memory, the first lookup took 70 ms, later ones 1 to 2 ms, and a call of `/cdx` 0.2 s.
Each such URL takes about 16 bytes of the cache, and a node reads the rows again if they were pushed out. That reading takes no turn at the CPU, and goes on if its lookup gives up.

It was checked independently, by reading, and by undoing the fix, which fails the test.

**Checked independently.** The test fails with the fix undone. Lookups and `/cdx` agreed with a plain list in 16 random archives of up to 4,500 such URLs, with failures, long URLs, clocks that went back, old records, damaged tables and a tiny cache.
One failed read makes the reading of a key's rows start over, so a store that fails reads often keeps such a lookup waiting.

### review 7: WASAPI left out old crawls if it was asked for files before a time

**How it showed.** A review found it, and a local cluster at ffef108 showed it. A tenant's crawl retired, and the cluster was restarted.
Its file was then listed without a filter, but with `crawl-time-before` or `crawl-start-before` the answer was a 200 with a `count` of 0.
So a backup that asked for one month's files lacked, without any error, every crawl that had retired before the coordinator started, or had left its cache.

**The cause.** Such a list begins at the nine characters with which the ids of that time begin. The catalog lists the store only from a whole id, since any other cursor is not one of its own.
It therefore had only the crawls in the ledger and in the cache. The tests of these filters had no others.

**The fix.** The bound is filled up to a whole id. A time that is still to come sets no bound, since one like the year 9999 does not fit into an id.

**Test.** `TestAListThatEndsAtATimeHasTheCrawlsThatOnlyTheStoreKnows` in `coordinator/upkeep`. The same local cluster now lists the file with either filter.

**The cost.** Such a list reads the records that it used to leave out. With no bound but the upper one, those are all of the tenant's older crawls (H8).
Whoever has collected files with one of these filters should list them again.

**Checked independently.** The test fails without the fix, the local cluster lists the file only with it, and L5's two scripts still pass.
`TestEveryCoordinatorFindsTheFilesBetweenAnyTwoTimesWhateverItRecalls` was added, which compares 300 pairs of bounds with a model, for four caches. It fails without the fix too.
On real processes, 658 answers to two tenants and the operator were compared while eight crawls were in the ledger, in the cache, and only in the store: lists, WASAPI, every output, lookups, tenants' use, and repeated keys.
A retry and a deduplicated crawl were made in the first and the last state. That found [review 10](03-garbage-and-retention.md#review-10-a-list-with-a-wrong-cursor-left-out-old-crawls) and [review 11](03-garbage-and-retention.md#review-11-an-ended-crawl-showed-settings-that-it-never-had), and with those mended no answer differed.
Of 555 answers about crawls that f72ae09 had made and retired, only the tenants' `bytes` differed, as [operating.md](../docs/operating.md) says they do. No schedule's runs were among the crawls.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
