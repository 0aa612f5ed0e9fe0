# 2. Pages are stored in packs first, and sealed into WARC files later

A page is first stored in a pack that its worker shares among crawls. Later some worker copies it into an ordinary WARC file of its crawl,
which we call *sealing*. We built the alternative, which writes each page once, and kept the packs. This file also covers who seals, and why slow crawls' pages are copied once more in between.

## The problem
A commit leaves a crawl's records in a pack that it shares with its neighbours, often one page to a *span* (a run of a crawl's records in some object).
Libraries want ordinary WARC files, a download wants few requests, and a pack cannot be deleted while any crawl needs it.

## Options: copy later, or write once
With packs, each record is written twice. The alternative writes it once: at each commit a crawl's records go up as a WARC object of their own,
and stay there.

We built the alternative in its cheapest form (303ad2a; removed in 02815db). Logs still share a pack, and
commits a transaction. Its files get no keys in the ledger, so it cannot list them, but it pays for
their digests. Crawling and downloading work, and every run below passed the audit.

`lab run uneven`: 200 polite crawls, 3 giants and about 65 small ones on four workers; 41,000 pages and
310 MB. Two seeds. Ceph is `scripts/ceph.sh start`, one copy, with its CPU counted by `--store-pids`;
requests are from its gateway's counters. The machine was shared.

| | packs | written once |
|---|---|---|
| uploads | 958; 931 | 9,519; 9,828 |
| reads, before any download | 10,033; 10,101 | 244; 216 |
| MB uploaded | 625; 625 | 319; 319 |
| files for a crawl, about | 1 | 35 |
| reads to download everything | 300; 294 | 9,602; 9,819 |
| seconds to download and audit everything, Ceph | 3.2; 3.1 | 5.2; 7.8 |
| the same, folder | 3.5; 3.5 | 5.4; 6.7 |
| Ceph's CPU-seconds | 29.2; 29.4 | 37.1; 34.0 |
| pages per CPU-second, Ceph | 635; 631 | 575; 604 |
| pages per CPU-second, folder | 1,259; 1,208 | 1,141; 1,157 |

The alternative's best case is crawls that never wait, whose every commit is large (`lab run cost --scale 0.25`):

| pages per CPU-second | packs | written once |
|---|---|---|
| folder | 2,230; 2,165; 2,395 | 2,173; 2,091; 2,290 |
| Ceph | 1,462; 1,448 | **1,907; 1,747** |

## The decision
Packs stay. Writing once saves half the bytes, and wins by a fifth to a third where all crawls are
fast and the store is Ceph. On uneven traffic it saves no CPU. And it does not give
what a library wants: a crawl of a day would be 86,400 files, most with one page, and each download
or export would fetch them one by one for ever. Merging them is sealing again, after paying for the uploads.

We did not build a hybrid in which large sections are born as sealed files. The second table is
about what it could gain, and it would turn a giant's files of 1 GB into files of a few megabytes.

## How sealing works
The copy must cost the crawls little, and it must be right, since the original is deleted after it.

### Any worker seals, without a lease
The design had the holder seal from its local cache, with a fenced commit. We did not build that. A
finished crawl has no holder, and a giant's holder is the worker with the least CPU to spare. The
leader gives each job to the least busy worker that is asking.

A seal needs no lease either. Committed bytes never change, so any copy is a true one, and the ledger
takes only a file that begins at `sealed_bytes`. Of two workers with the same job, the second is told
that its file is useless, and deletes it.

We first meant to name files by generation and check them against the floor, like packs. Then an upload
of 1 GB has to beat the floor, and finding orphans means listing millions of files. Files lie under
`warc/CRAWL/` instead, with their start in their name. One that has lost its place can never be
committed, which needs no floor to know, and one listing finds it when the crawl is retired.

One answer is dangerous. A worker whose seal has landed may freeze, and repeat its call after the crawl
has left the ledger. "No such crawl" must then not mean "delete your file".
`TestOnlyTheFirstOfTwoSealsCountsHoweverOftenItIsSent` holds that.

### No file on the worker's disk
A temporary file would make sealing fail just when a disk is full. The sealer gives the store an
`io.ReaderAt` that fetches spans on demand, through a 4 MiB window. Every reading of a span is checked
against its CRC, so every try of an upload sends the same bytes, and the digests see each byte once.

At first the S3 client read each object twice, to sign it and to send it. Files up to 16 MiB, which covers small and polite crawls, stayed in memory between the two.
Larger ones read their spans twice, which is why 600 MB were read to seal 310 in the runs above. We did not measure that against a temporary file, and
[mended it later](#could-a-giant-be-sealed-as-fast-as-it-crawls). Adjacent ranges were not merged either, since a crawl has two spans side by side in a pack only when the first is about 4 MiB already.

Hashing runs 256 KiB at a time in the queue that parses pages, where it counts as one more crawl.

| Measured, on a folder store in memory | |
|---|---|
| One core, 1 MiB spans (`go test -run - -bench Seal -cpu 1 ./internal/archive`) | 276 MB/s; 4.3 MB allocated for a file of 128 MiB |
| So, for a standard page of 7 KB | 0.025 ms |
| A real crawl of 750 pages of 8 MB | files of 1,001 MB and 181 MB; no worker above 71 MiB |

### When
A crawl is sealed at 1 GB, at 2,000 spans (each checkpoint repeats the list), after 30 minutes, and as soon as it
has stopped and been released. Fast crawls are sealed sooner, as described below. A suspended crawl's log is then copied to an object of its own, and an
idle running one writes a checkpoint every ten minutes, so neither keeps old packs alive.

A crawl with 50,000 unsealed spans stops fetching. It learns of sealing from the answers to its
commits, and a stopped crawl has none to make: as first written it would have waited for ever. It now
sends empty ones.

## The price: the store needed twice the room that we planned
Three long runs on separate VMs ended with a full disk. We had sized the stores from the archives, since the soak had
ended at 1.02 times those. That figure is for crawls that have ended. While they run it is 1.7 to 2.2 times, or more.

### The ordinary day with Ceph
Six VMs of eight cores: five with a Ceph host and 60 workers each, and one with the sites and the clients. The coordinators
were on that one and on two of the five. The load was `lab load ordinary-day`.

| version, seed | copies | pages a second | Ceph was full after | it then held | for pages of about |
|---|---|---|---|---|---|
| 8181679, 11 | 3 | 4,700 | 510 s | 28 GiB | 16 GiB |
| ce71939, 12 | 2 | 5,300 | 677 s | 42 GiB | 24 GiB |

**Neither run was audited**, so they show a rate and no more. Both times we tried to make room by lowering the pool's copies,
which left placement groups inactive, and the archives could not be downloaded. The second had run its eleven minutes by then.
By the coordinators' own histogram, which counts from admission and includes the 1,920 crawls that were submitted in the first
45 s, 98.0% of 4,904 crawls started within 250 ms and 99.7% within 2 s. The busiest coordinator used 0.86 cores, the workers 8.5,
and Ceph 6.3.

In the first run, saving stopped for four minutes, and went on by itself within seconds of there being room. A full Ceph does
not say that it is full: it stalls, and then answers `SlowDown`. Crawls that had fetched everything were meanwhile said to be
limited by politeness, which ce71939 mends.

### A giant with the folder store
`lab run giant-frontier`, on one VM with 24 GB free. At dea0f49 it reached 80,074,472 URLs in 48 minutes, with a store of
20 GB, 2.24 times the archives. Exactly-once and completeness held, and workers stayed under 353 MiB. The audit failed on one share: the
giant's own, 77.9%, as its holder's core was full. That led to [fetching on borrowers](15-the-frontier.md#on-real-processes). The repeat, at e359fd2,
filled the disk after 40 minutes, and two coordinators, which shared that disk, exited. It was not judged.

### Where the room went
This is from the code and from listing the store. We did not measure the parts.

- **A pack lives until its slowest crawl is sealed.** A giant's section is sealed within minutes, and is then stored twice until
  the polite crawls in the same pack reach `--seal-age`, 30 minutes. So the last half hour of pages may be there twice.
- **A giant's frontier is named far ahead.** Its objects get [a later generation](03-garbage-and-retention.md), 20 µs for each URL, so
  that a slow merge can still commit. At 70 M URLs that is 23 minutes, for every object, and the frontier uploads 900 bytes for
  each new URL. Most of it is garbage long before it may be collected.

Both were bounded by time and not by the archive's size, so they mattered to small stores. The next section mends both.

## A later fix: repacking slow crawls
A polite crawl puts a page or two into each pack, and is sealed after half an hour. That kept the pack alive for as long, with the sections of giants that had been
sealed long before. And each page or two was a read of its own when it was sealed.

On paper, the design target (350 MB a second, commit intervals of 2 s) asked this of the store:

| | before | now |
|---|---|---|
| writes a second, and later as many deletes | 500 packs, and some 250 for small crawls and frontiers | 17 more |
| reads a second to seal 9,600 slow crawls | 4,500 | about 300 |
| reads a second to seal giants | two for each section | one: 500 to 1,500 |
| reads a second of logs, by the collector | up to 670 | the same |
| bytes written | twice | twice; slow crawls' three times, 6% more in all |
| held a second time | up to 30 minutes of pages: 540 GB | 1 to 2 minutes, and up to 30 of the slow crawls' |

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

The options were these:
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

### Frontier objects were kept for no reason
Each object of a frontier was named 20 µs for each URL into the future, so that a long merge could still commit. We meant to keep
that for merges alone. But a merge commits table by table, and each is named when it is complete. The rule is gone. In
`lab run giant-frontier` cut to 11.5 M URLs, frontier objects and logs took 1,040 MB before and 651 MB now, and the gap grows with the frontier.

### Could a giant be sealed as fast as it crawls?
It could not. A giant of 10,000 pages a second makes 70 MB a second. Sections of 200 KB on Ceph, with 15 ms added to each read; one core, three runs
on a swamped machine (`go test ./internal/archive -run - -bench SealGiant -cpu 1 -benchtime 4x`):

| | MB a second | reads for 1,000 sections | Ceph's CPU-seconds |
|---|---|---|---|
| 8 reads at once, then send, and all of it twice | 21; 21; 27 | 2,001 | 33; 34; 32 |
| 32 at once, and the next window while this one is sent | 41; 54; 43 | 2,001 | 33; 34; 31 |
| and signed chunk by chunk, so read once | 32; 89; 71 | 1,001 | 25; 24; 24 |

So it is now about as fast as such a giant, with little to spare. One of 1,000 pages a second was never in doubt, unless the store queues.

Objects over 16 MiB therefore go up in [signed chunks](04-the-object-store.md). Ceph refuses a flipped bit in the first, a middle or the last one.
Over HTTPS the library signs no chunks, and TLS alone protects them on their way.
Uploads have since come to send their SHA-256 first, so large files were read twice again: see [486](486-sealing-without-rounds.md#reading-a-span-once).

### Could the garbage collector keep up?
This is from the code, not from a run of that size. It has some 750 deletes and 670 reads to make each second. On a store that queues,
`store.Yielding` left it one open call: 20 to 50 a second. It now keeps one for every ten workers ([later](18-scale.md#fifty-thousand-pages-a-second-on-separate-vms), four). And a generation began only between
passes, so slow passes lengthened the grace, which left more garbage. Generations now keep their own time.

### What an independent review found
An independent review read these changes against sealing, downloads, the floor, takeovers and lost answers, and found no way to lose a page. They found two other things.

- **The seeded tests hardly collected near a copy.** Each of 24 storms moved 10 to 110 spans, but a copy is named a minute ahead, and most crawls were
  sealed by then. A collector that ignored moves survived 176 runs. Crawls that last for minutes did not show it either, since their next checkpoint came
  first. With one that also waits out a long `Retry-After`, 8 seeds of 12 did. The real code passes 60
  (`FAIRSHARE_SEEDS=240 go test ./internal/faulttest -run MinutesOfRepacking`).
- **One crawl's damage counted against the gateways.** A large file is now first read as it is sent, so a seal that met a bad span was tried at three
  gateways, and had them avoided. An error of the upload's own data now ends the call at once.

## A later fix: sealing passes over damage
Files were sealed strictly in order, so one damaged span blocked all after it. The leader logged that and tried again every minute.
The log of unsealed spans grew, and at 50,000 the crawl stopped, although the documents said that damage to saved pages does not stop a crawl.
Its user was told only that it waited for sealing. We found this by reading, and a test confirmed it: with the second span damaged, none of 569 was sealed.

| option | why not |
|---|---|
| Pause the crawl as damaged | It is honest, but a crawl of three weeks would wait for one lost page |
| Let the log grow | Every checkpoint repeats it, it keeps every pack alive, and the user still gets no sealed file |
| Seal the damaged bytes as they are | The pack then becomes garbage, so restoring it from a backup would mend nothing |
| Put the damaged spans into the ledger, in place of a file | It can destroy pages: see below |
| **Note only the range in the head, as a *gap*, and keep its spans in the log** | chosen |

The fourth was our first plan, and we dropped it before writing it. A sealer with an old head can find a pack missing merely because its pages have been repacked and the
pack collected. It would record the old places for good, and the good copies, being below the sealed mark, would be collected too. The ledger cannot read logs, so it could not tell.

With a gap, the log stays the only authority on where bytes lie. The collector keeps the gap's objects because it keeps whatever a log names, and a download works again
the moment that they are restored. A sealer that was wrong does no harm, since the leader keeps asking for each gap to be sealed, about once a minute, when the crawl needs nothing else.
Meanwhile the crawl has the warning `damaged`, and does not leave the ledger. The price is a field in five messages, and one failing job a minute for a crawl that nobody mends or deletes.

    go test ./internal/coordinator/upkeep -run PassesOver
    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run Damage/unsealed

## Wrong guesses
- **We expected packs to win on Ceph by a multiple**, since they need a tenth of the uploads. They saved it a
  fifth of its CPU at most. Sealing read each crawl's section of each pack by itself, so the alternative's 10,000 uploads came
  back as 10,000 reads, which are cheaper and no fewer. For polite crawls, those reads were most of the store's requests until repacking removed them.
- **We sized the store from the archives**, and filled it three times (above).

## Limits
- One crawl's files are sealed one after another.
- Small files are never merged. A polite crawl makes about 50 a day, which the ledger now knows [sixteen at a time](32-index-at-capture.md#volumes).
- Sealing passes over at most 100 damaged places in one crawl. At the next it stops, and at 50,000 unsealed spans so does the crawl.
- A download of the whole archive still breaks off at a damaged place. The pages after it can be had only as sealed files.
- A crawl between 64 KiB and about 1 MB a second still keeps its worker's packs until it has 100 MB: up to 26 minutes.
- A slow crawl's pages stay in their packs if a borrower fetched them, if their holder died within the minute, or if the
  4% of a worker's memory that this may use was full.
- A repacked object lives until all its crawls are sealed, so slow crawls' pages can still be there twice for `--seal-age`.
- A release from before this change does not know of moved spans, and [lost pages](21-security-and-versions.md#a-later-fix-nodes-whose-formats-differ-refuse-each-other) beside a newer one. They now refuse each other.

## Bugs that were found later

### L6: one damaged page put all the sound ones out of reach

**How it showed.** One bit was flipped in a pack. Nothing after it was sealed, the download broke before it, and at 50,000 spans the crawl stopped and blamed its speed.

**The fix.** [Sealing](02-packs-and-sealing.md) leaves a gap and goes on, the crawl has the warning `damaged`, and it heals once the object is restored. The plain download must still break, or it would pass for whole.
So `/warc?skip_damaged=true` now gives every sound record, also from a sealed file that has rotted, with a `metadata` record for each hole. It finds records by the index alone, since a page could forge a record's beginning.

**Tests.** `TestSealingPassesOverDamageAndReturnsToItOnceItIsRestored` and `TestDamageCostsADownloadOnlyThePagesThatAreDamaged`.

**Any number of gaps.** Sealing used to stop at a crawl's 101st damaged place, to keep its head small, and in the end so did the crawl. Now only the first 100 gaps name their object, and each further one takes about 13 bytes
(`TestSealingPassesOverAnyNumberOfGaps`). Every gap holds a span, so the limit of 50,000 unsealed spans bounds a head at some 650 KB; losing every other span of an ordinary backlog adds 13 KB.
Gaps that swallow the sound pages between them would have kept heads smaller, but those pages out of WASAPI.

**What stays.** A crawl that has 50,000 damaged spans waits until some are restored, and its status says so (`TestACrawlGoesOnWithAnyNumberOfDamagedSpans`, expected to fail). And while a crawl's log cannot be read, all packs of its time are kept. Any of them may have its pages, so deleting them would turn damage that can be repaired into loss. They do not grow, and go when the crawl is restored or deleted (`TestAnUnreadableLogKeepsNoPackOfAnotherCrawl`, expected to fail).

**The cost.** Such a download reads everything twice, and waits up to 5 s at each gap that sealing has found, and half a minute at other holes. A crawl with many gaps has larger commits, and a key in the ledger for each file between them.

**Checked independently,** with 300 damaged places and with a lost log. The log took all sealed pages out of this download too. Now only what is unsealed is a hole (`TestTheSealedPagesOfACrawlWhoseLogIsLostCanBeDownloaded`).

**Why the limit of 50,000 stays.** To leave damaged spans out of the count is one line. But each must be remembered to heal, in the holder's memory and in every checkpoint, which garbage collection reads too. We measured that:

| damaged spans | holder's memory | each checkpoint |
|---|---|---|
| 50,000 | 14 MiB | 3 MiB, 32 ms |
| 500,000 | 141 MiB | 32 MiB, 309 ms |

A worker has 512 MiB for all its crawls, and a head grows with its gaps too. A store that keeps losing one crawl's packs would then let that crawl take down its neighbours, whereas the promises allow a crawl to wait for damage to its own stored state.
Sealing is due at 2,000 spans, so it takes 25 such backlogs, all lost, to reach the limit, or one that has grown that far while sealing stood still.
The holder now needs [a tenth of that memory](#h3-half-an-hour-of-ordinary-crawling-took-a-worker-beyond-its-memory), but checkpoints and heads are as large as they were, so the limit stays.

#### We tried to lift the limit
Packs have no index, so each span must be written down somewhere. But it need not be in memory. We had the holder write each 10,000 spans of gaps once, as a *shelf*, and forget them.
A checkpoint named only the shelves. The collector read them one at a time, and the sealer, the index and downloads read those that they needed. That took about 150 lines and a new field in the log.
The crawl then went on, and every span could still be found. We gave it backlogs of 2,000 spans:

| damaged spans | in the holder's memory | each checkpoint | the head, if whole backlogs are lost | the head, if every other span is |
|---|---|---|---|---|
| 50,000 | 10,000 | 0.6 MB | 0.4 KB | 0.6 MB |
| 500,000 | 10,000 | 0.6 MB | 4 KB | 6.5 MB |
| 1,000,000 | 10,000 | 0.6 MB | 7 KB | 13 MB |

It failed in two ways, and was not kept.

- **The limit also bounds the head.** Scattered damage makes a gap for each span, and every commit writes the whole head to the ledger that all crawls share. At about 1.6 million gaps it would exceed a transaction.
  So the crawl would still have to wait, at 50,000 gaps. The other way is to let gaps swallow sound pages, which WASAPI would then leave out.
- **A shelf lies in the very store that is losing objects.** Today the holder writes the whole list again at each checkpoint, so a lost copy costs nothing. We deleted one shelf, and no checkpoint brought it back.
  Its 10,000 spans could then not heal even if their packs were restored. And the collector would have had to keep every crawl's packs of that time, for good.

So it turned a wait, which loses nothing, into a way to lose pages.

### H5: sealing began again for ever on a store whose reads are uneven

**How it showed.** Four reads in five took 150 ms. A finished crawl with 700 spans was never sealed: each job ended after a minute, and the next began from the start.

**The cause.** One quick read made `store.Yielding` take all others for a queue, for the life of the process, so it made one read at a time. A job's time ignored the number of reads.
A file of over 16 MiB is read while it is uploaded, so many slow reads would also have stalled the upload.

**The fix.** A job ends only when it has read nothing for a minute. After two failures in a row the leader asks for smaller files, down to 8 MiB, which are read before their upload begins. They grow back with each success.
If a quarter of its calls stay slow for 90 s, `Yielding` takes that speed as usual for a quarter of an hour. We first tried the mean in place of the quickest call, but a node's own queue raised that, and urgent calls waited longer.

**Tests.** `TestAJobEndsOnlyIfItStandsStill`, `TestFilesShrinkWhileSealingKeepsFailingAndGrowBack`, `TestASafeFileDoesNotJoinManyReadsToALargeRecord` and `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven`.

**The cost.** A few smaller files after an outage of the store. On a store that stays overloaded for minutes, upkeep takes a larger part than before.

**Checked independently,** by review, and by undoing the watchdog, the shrinking and the learning in turn, each of which fails its test.

### H3: half an hour of ordinary crawling took a worker beyond its memory

**How it showed.** A worker of 256 MiB ran 350 crawls with default settings, of the 352 that it admits. Each had a site of its own, and saved a page a second.
The worker passed 256 MiB after 18 minutes, and peaked at 349 after 31, when the crawls were first sealed. The workloads of [the earlier fix](15-the-frontier.md#h3-ordinary-crawls-took-a-worker-beyond-its-memory) had lasted for minutes.

**Cause.** A holder remembers each unsealed span, since every checkpoint repeats them. A polite crawl gets one with each commit, and so has 1,800 when it is sealed.
As messages they took 273 bytes each, or nearly all of the 512 KiB that a worker reckons for a crawl, and no budget counted them. The limit of 50,000 held for each crawl, but nothing bounded the sum.

**Fix.**

- The holder keeps its spans in a compact encoding, of about 27 bytes each, which is never stored or sent (`partition/spans.go`).
  It decodes them only for a checkpoint, and when some have been sealed. The copies that repacking makes wait in a second list until the next checkpoint.
- They count in `frontier.Pool`, so frontiers make room for them.
- If sealing stands still until they take half of that pool, crawls with over 4,000 spans wait, and show the limit `sealing`. Sealing is due at 2,000, so that stops no crawl whose sealing keeps up.

With this fix and that for [a crowd of frontiers](15-the-frontier.md#h3-ordinary-crawls-took-a-worker-beyond-its-memory), the same workload peaked at 223 MiB in 33 minutes. The two runs were made side by side, and we did not run either fix alone.

**Tests.** `TestUnsealedSpansTakeLittleMemoryAndCountInThePool` and `TestCrawlsWaitForSealingOnceAllTheirSpansTakeTooMuchMemory` fail without the fix.
`TestASpanListGivesBackEveryFieldOfItsSpans` also fails if a span gets a field that the encoding lacks. `TestACommitThatIsAnsweredLateLeavesNoChargeForSpans` guards the pool's count.

**Cost.** Each checkpoint decodes the list, and other commits no longer copy it. Neither was timed. No format changed.

**A bug of this fix.** Damaged spans counted among the 4,000. Sealing cannot take those away, so a crawl with more of them waited for as long as its neighbours' spans filled half of the pool, where it had gone on up to 50,000.
They no longer count there: `TestDamagedSpansDoNotMakeACrawlWaitBecauseOfOthersSpans`. They are still charged to the pool, and only the limit of 50,000 for each crawl bounds them.

**Checked independently.** That found the bug above, and no lost or doubled page. A checkpoint applies the same copies in the same order as a reader of the log, so it names the same packs as before.
About 550 runs of the fault tests with new seeds found no breach, 25 of them with minutes of repacking, and the workload `faults` passed. The planted bug in which a checkpoint forgets the copies is the same mistake in the new code, and was caught after four runs.
Frontiers make room for spans only out of what they have beyond their fair parts, so the two together can exceed the pool (`TestFrontiersAndSpansTogetherKeepWithinThePool`, expected to fail). The half-hour workload was not repeated.
The fix for damaged spans was checked by reading, and by repeating its test, which found nothing.

### store 5: upkeep had to learn twice that a store is uneven

**How it showed.** `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven` failed in 7 of 201 runs, with about 1,850 calls where it wants 4,800.
Its dice are seeded, but Go's scheduler decides which call gets which throw.

**The cause.** `store.Yielding` spares a store for 90 s before it takes slow calls for usual, and it learnt that for reads and deletes apart.
If one kind had its first quick call only late in those 90 s, or after them, its other calls looked slow from then on. Both kinds then waited for another 90 s.

**The fix.** Both kinds count their calls over the same 90 s. If one shows that the store is uneven, the other takes its own mean for usual.
They are still timed apart. The old test is unchanged.

**What shows it.** `TestWhatReadsHaveTaughtOfAnUnevenStoreHoldsForDeletes` failed in every run without the fix, with the same count.

**The cost.** On an uneven store, the kind of call that is even is judged by its mean for a quarter of an hour, and not by its quickest.

**Checked independently.** All five tests of `Yielding` passed 1,000 times, and over 360 times with `-race -cpu 1`. In eleven simulated floods of 40 minutes, the queue of a congested store was about as long as before the fix, or up to about two thirds longer at times where deletes were slow or uneven. With and without the fix, a flood that lasts is learnt as usual: ten nodes raise the wait from 0.15 s to between 0.6 and 1 s, and thirty to over 3 s.

#### What stayed open
This has been [mended](79-five-more-bounds.md#a-lasting-flood-at-the-store) since.

**A flood that lasts is learnt as usual** (`TestYieldingDoesNotTakeALastingFloodForUsual`, expected to fail). Ten nodes flood a store that serves 100 calls a second.
An urgent call waits for 0.5 s after five minutes, 1.1 s after fourteen, and 1.4 s after forty. The bound is 0.3 s, which holds in the first minute.
A node that is down to one call cannot tell the others' queue from a store that has become slower. It learns that wait and sends more, and the others then learn the longer one.

Two fixes were built, and neither was kept.

| a node learns a longer time | the wait after 40 minutes | what else |
|---|---|---|
| only once the last has expired | 0.63 s, though under 0.3 s after 5, 8 and 14 minutes | A store that slowed to 150 ms, and then to 400 ms, got 812 deletes in the next five minutes in place of 11,838. That is [H10](03-garbage-and-retention.md#h10-garbage-collection-could-stop-on-a-busy-store) again |
| also earlier, if nine calls in ten are slow | 0.63 s | It was not tried on that store |

The nodes' quarters of an hour do not end together, so each learns anew from the queue that the others keep up. A fix needs them to spare the store at the same time, which the leader would have to arrange.

**Checked independently.** The test showed the bug in 100 runs of 100, each time with a wait of 1.431 s. The older test that shares `flood` keeps its minute and its bounds.

### tests 1: a seal went on calling the store after a read had failed

**How it showed.** In one of 500 new seeds of `TestOutageEvictsNobodyAndEndsWithoutAStorm`, a worker made 260 calls to the store in one second. The bound is 120.

**The cause.** `draft.read` in `internal/archive/seal.go` started a read for every remaining span, although the first failure had ended their context.

**The fix.** A read whose context has ended is not made.

**Which test shows it.** `TestASealStopsReadingOnceAReadHasFailed`, which counted 640 reads without the fix.

**The cost** is none.

### review 3: the warning of damage named no object

**How it showed.** Only a crawl's first 100 gaps name their object, which keeps its head small, and the warning `damaged` had the first gap's as its example.
Once the operator had restored those, the warning stayed, and its example was empty.

**The fix.** If a try to seal a gap fails while no gap has a name, it reports the damaged object, and the ledger notes that in the gap (`nameGap` in `ledger/rules/output.go`).
The warning takes the first gap that has a name. Until that try, which comes within about a minute, the example says so.

**Test.** `TestAnObjectIsNamedForAsLongAsAnyIsDamaged` in `coordinator/upkeep`.

**The cost.** One more write of the head for each such name.

**Checked independently,** by review of late and repeated requests, and by undoing the fix, which fails the test.
