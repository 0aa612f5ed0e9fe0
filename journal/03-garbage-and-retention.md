# 3. Garbage is found by generation, and ended crawls leave the ledger

An object in the store is never deleted because it is old. It is deleted because the ledger guarantees that no commit can name it any more.
Ended crawls move from the ledger to the store, and each coordinator keeps the latest of them in a bounded cache.
Format 8 replaced [how ended crawls are stored](85-the-catalog-in-segments.md) and [how garbage is found](87-commits-name-their-objects.md).

## Collecting garbage

### The problem
At the design target a thousand packs are written each second. An unreferenced one may be garbage, or
its commit may be on its way from a worker that is frozen. No age tells the two apart.

### The decision
Every name carries a generation. Each period begins a new one and raises a floor, and the ledger rejects a
commit that newly names anything below the floor. A pass then takes the floor and all heads from one
revision, marks what their logs need, and deletes the rest below that floor. What it finds to be
garbage stays garbage, so deleting needs no fence, and a leader that thaws may carry on.

The grace (90 s, in periods of 15 s) is therefore about waste alone: a rejected commit's pages are
fetched again. While the store does not answer, the floor stays where it is.

### Slow uploads
With a fixed grace, a 1 GiB page on a poor link would be
rejected, repeated and rejected again for ever. Workers could report the oldest name that they are
still working on, but an abandoned name then holds the floor for the whole cluster. Instead such an
object is named into a *future* generation: a second for each MiB.
That keeps no state, and delays the collection of that object alone. The rate is an estimate.
Frontiers were named ahead too, [needlessly](02-packs-and-sealing.md#a-later-fix-repacking-slow-crawls).

### A log that cannot be read
Each commit records in the head the oldest and the newest generation that its log can name. If the
log cannot be read, those generations are left alone and all others are collected. The same two
numbers let a pass skip every crawl that is younger than the floor.

### The wrong store
A collector pointed at another cluster's store would empty it, and a worker with the wrong `--store`
would commit packs that nobody can read. So each pass, and each worker before it takes a lease, checks
the cluster's identity in the store. A folder store writes through a directory of a random name, so a
bare mount point takes no writes from a running node.

### The price
`go test -run - -bench Mark -cpu 1 ./internal/upkeep` is the worst case: 10,000 old crawls with 1,000
unsealed spans each. Marking took 8.0 s and read 486 MB. That is too much for every 15 s, so passes
read 2,500 logs each on average, and there only every fourth marks, [at a pace](18-scale.md#the-leaders-slow-moments). The marks of crawls without a
holder are remembered. A generation is listed once, and again when it has lost an eighth of its
objects.

### Evidence
`go test ./internal/upkeep` runs 20 seeded storms with no grace: leaders change and freeze in the
middle of deletions, calls are lost or land late, and downloads crawl along. Nothing is lost, and
afterwards the store holds exactly the archives' files. The storm finds each of three planted bugs: no
check of the floor, old logs not read, and an unread log protecting nothing.

On real processes, `go run ./lab/cmd/lab run garbage` collects every 3 s with no grace while workers,
racks, leaders and the whole cluster are killed or frozen. 437 crawls saved 58,371 pages; 644 commits
were rejected; every check held over 1,166 downloads; the store ended at 1.02 times the archives. Three
downloads that we stretched to 90 s beside that run matched later ones byte for byte. Having no grace
is costly: 21,610 requests were repeats. With the default, the soak (retention.md) rejected no commit.

## Ended crawls

### The problem
430,000 crawls finish on an ordinary day, and every coordinator holds the whole ledger in memory. Yet a
library expects to list, download and delete last year's crawl.

### The decision
An ended, sealed crawl's record moves to the store after an hour, or sooner if 2,000 newer ones have
ended. It is stored first and forgotten second, and readers look in the ledger first, so none is missed.

We considered one object for each thousand records, which costs fewer writes. But deleting a crawl
would mean rewriting an object, and the store's names have one content only. So a crawl is two objects,
its record and an empty entry under its tenant, named so that a listing yields the newest first. A page
of retired crawls costs one read for each. The ledger remembers the newest retired id: a status or a
page above it never touches the store. That was too slow at the design target, so coordinators now also
That was too slow at the design target, as [a later fix](#a-later-fix-lists-without-the-store) describes.

Deleting writes only to the ledger, so it works when the store is full. The mark that it leaves hides
the record at once. The leader removes the crawl's objects within seconds, and again after an hour, in
case a seal or a retirement was on its way. A leader frozen for longer than that, in the middle of that
very write, could bring a deleted crawl's record back, though not its files.

Idempotency keys stay in the ledger, because a start must not wait for the store. They last 24 hours
(`--keep-keys`), but only the latest 500,000 are kept: an ordinary day's, and under three hours' at the
design target. A key never expires while its crawl is in the ledger.

### Measured
`go run ./lab/cmd/lab run soak`: 20,150 crawls in ten minutes, on three coordinators and eight workers.
Every check held, including a download of each crawl at the end, nine in ten of them retired by then.
The store ended at 1.02 times the archives, with no pack left. Figures are the largest among the nodes,
from `/metrics` and `/proc`.

| After | 2.5 min | 5 min | 7 min | 9 min |
|---|---|---|---|---|
| Keys in the ledger | 13,618 | 19,541 | 23,378 | 27,550 |
| etcd's file, MiB | 16 | 16 | 16 | 16 |
| Coordinator: resident MiB | 118 | 124 | 133 | 139 |
| Coordinator: goroutines, descriptors | 180, 62 | 181, 62 | 181, 62 | 182, 64 |
| Worker: resident MiB, descriptors | 42, 194 | 42, 185 | 43, 176 | 43, 179 |
| Packs, MiB | 133 | 118 | 117 | 133 |

The ledger is not flat there. It gains one key for each crawl, the idempotency key, and ten minutes
are not 24 hours.

With `--set 'cluster.flags=[--keep-keys=1m]'`, so that keys expire within the run,
it is flat, and every check held again:

| After | 2.5 min | 5 min | 7 min | 9 min |
|---|---|---|---|---|
| Keys in the ledger | 11,555 | 11,437 | 11,229 | 11,528 |
| Coordinator: resident MiB | 120 | 123 | 127 | 122 |

The difference is about 1 KB of resident memory for each key. At that rate a full day of them costs each
coordinator some 500 MB, which we have not run. An operator who cannot spare that should keep them for less.

These runs were made before coordinators cached retired crawls, whose memory also grows until it reaches its bound.

### A later fix: lists without the store
At the design target, on separate VMs with a busy Ceph, a status took 18 ms at the median and 65 ms at p99. A list took
100 ms and 1.26 s, against a bar of 100 ms at p99. The lab pages through all crawls, 100 at a time. 29,000 were made in
eight minutes, and all but 2,000 of those that had ended were [retired](#ended-crawls), so most pages cost two listings of the
store, one after the other, and up to 100 reads.

A tenant fared worse. Once anything of anyone's had been retired, the last page of every list asked the store, and failed
while that was down. So did the status of a crawl that had ended 40 s before.

`go test ./internal/upkeep -run XXX -bench EndedCrawls -cpu 4`: what 50,000 ended crawls, each with one seed and one file, cost one
coordinator. Two runs on a busy machine. The ledger's data is in memory here, so etcd's own costs come on top of the first column.

| | keep them in the ledger | recall them, encoded |
|---|---|---|
| heap for each | 1,868 B | 852 B |
| added to a garbage collection | 25 to 44 ms | 7 ms |
| the scan for crawls to retire, every 2 s, under the mirror's lock | 18 to 25 ms | nothing |
| added to loading the mirror | 0.8 to 1.0 s | nothing |
| a page of 100 | 0.13 ms | 0.95 ms |
| after a restart | has them all | starts empty |

A larger `--max-ended` needs no code, and survives a restart. But it adds a second to the return of a coordinator, and ended
crawls would count for an hour against their tenant's 256 MiB of the ledger. And it does not mend the tenant's list: the first
retirement would still send everyone to the store, unless the ledger's format gained a mark for each tenant.

So each coordinator caches (*recalls*) the crawls that it sees retired, until newer ones fill `--recall-ended` (64 MiB). That is about
75,000 such crawls: 25 minutes at the design target, four hours on an ordinary day. No format changes, and no message.

Nothing recalled can be out of date. A retired crawl changes only by being deleted, the deletion passes through the same mirror,
and each read waits for the mirror first. A mirror that is loaded afresh may have missed a deletion, so it recalls nothing.

Each list, by tenant and state, has a *floor*: the newest id that was dropped from it, or retired before the mirror was loaded.
Only a page that reaches down to the floor asks the store, now with both listings at once. So coordinators may recall different
crawls, and still give the same answers. The first to be retired is dropped first, and not the lowest id: a crawl that ran for
a week has the lowest id of all just when its owner asks about it.

`TestEveryCoordinatorListsWhatAPlainModelDoesWhateverItRecalls` compares four coordinators, with memories from none to ample, with a
plain list after every step, through deletions, restarts, reloads and changes of leader. We made nine faults by hand, and it or the
test beside it found eight. The ninth needs a deletion's mark to arrive before the keys that it replaces, which neither KV does.

`go run ./lab/cmd/lab run soak --set watch.list=200ms --set 'cluster.flags=[--keep-keys=1m]'`, on one machine with a folder for a store:
20,150 crawls, and every check held. Lists took 7 ms at the median and 28 ms at p99, and statuses 12 and 22 ms. But a folder is quick:
with `--recall-ended=1MiB`, for six minutes, lists took 10 and 30 ms. So these runs show right answers and the cost in memory, and not the gain.

| resident MiB of the three coordinators, after | 3 min | 4 min | 5 min | 6 min | 9 min |
|---|---|---|---|---|---|
| 64 MiB, never full | 162 to 211 | 170 to 229 | 179 to 234 | 186 to 242 | 209 to 265 |
| 1 MiB, full within two minutes | 156 to 206 | 158 to 213 | 162 to 209 | 165 to 198 | |

So a coordinator's memory is no longer flat in ten minutes. It gains about 4 KB for each crawl, four times the heap as `GOGC` is 300, until
the bound is reached. At the default that should be some 260 MiB more than before, which we have not run.

### A later fix: a file that arrives after its crawl was retired
Retiring a crawl lists its folder once, and deletes the files that lost the race to be sealed. The last check (`git show a22cef2:lab/reports/04-one-machine.md`) saw the collection
test fail 3 times in about 235: a frozen sealer's upload had landed after that, and stayed. It costs room only, as no archive names it.

Listing every folder twice would mend that, but 50 crawls end each second at the design target, and a listing asks every shard of Ceph's index.
So the second look, 30 s later, is only for crawls that had a job fail, or are older than the leader's term. The test then passed 240 times of 240.
An upload that lands later still, or a change of leader in those 30 s, leaves the file until its crawl is deleted.

## Wrong guesses
**A wrong guess.** Uploads that land after their generation was swept seemed rare enough to look for
every fortieth pass. Then we filled a 30 MB store. The uploads that it had held up landed below the
floor as soon as a deleted crawl made room, and their 6 MB of garbage took the room that sealing
needed. Now everything is listed as often as 20,000 objects a pass allow, which for a small store is
every time. The same trial then ended with all 800 pages, once each, in a sealed file and no pack left.

## Limits
- A coordinator that has restarted, or reloaded its mirror, asks the store about all that was retired before. Having no floor for
  each tenant from that time, it does so for the last page of every tenant's list.
- A page below the floor costs as many reads as ever. The last page of a tenant with a long history is always one.
- The memory is not divided among tenants. Crawls with a megabyte of seeds push others out, whose lists then need the store again.
- The figures from VMs above are from before this change.

## Bugs that were found later

### H10: garbage collection could stop on a busy store

**How it showed.** At the design target collection stopped, and the store filled. [The likely cause](18-scale.md#the-collector-had-to-list-everything-before-it-deleted-anything) was mended then. A review found two more ways to fall behind for good.

**The causes.** A pass reads every running crawl's log, and keeps all generations that an unread log may name. Among thousands of reads from a busy store some always fail, so one failure in fifty stopped all deleting.
And `store.Yielding` judged deletes by the quickest read. A delete that always takes 50 ms longer looked like a queue, so deletes went one at a time.

**The fix.** A log is tried five times in a pass, unless it is damaged. Reads and deletes are timed apart, and a speed that lasts [is learnt](02-packs-and-sealing.md#h5-sealing-began-again-for-ever-on-a-store-whose-reads-are-uneven).

**Tests.** `TestGarbageIsCollectedAlthoughSomeReadsOfEachPassFail` and `TestYieldingKeepsUpWithAStoreThatIsOnlyUneven`.

**On real processes,** 12 workers and a folder store, on four cores that other tests used too, ran 12,123 crawls in 20 minutes at 441 pages a second, with `--seal-age=2m` and a rack lost for a minute.
From the second minute on the store had 1,822 to 2,354 packs, without a trend, and 8 a minute and a half after the load stopped. Every crawl ended, and the audit passed; it did not judge shares. The design target itself has not been run again.

**The cost.** None on a store that is well. Collection has since [stopped depending on listings](87-commits-name-their-objects.md).

**Checked independently.** With five tries, single failures leave no log unread, and the storm in `upkeep_test.go` found the planted bug "unread logs protect no pack" in none of 20 seeds.
Half of its failures now last for 2 s, and it finds that in 14. The other half still fail once, so a second try that succeeds is among its faults too.

#### On Ceph, with more load than the cores could carry
**Collection kept up for 20 minutes at 1,272 pages a second, and every crawl ended. The audit failed on the giants' shares, and on nothing else.** That rate is a 44th of the one at which collection stopped, so H10 is still not shown to be gone at the design target.

This independent run was made once, at ffef108. Ceph (one host, one copy), 3 coordinators, 32 workers, the sites and the clients shared seven cores of a busy machine. The nodes' folders were in memory.
About 1,050 crawls ran at a time. After ten minutes a rack of 8 workers was killed, and it returned on empty disks two minutes later. Pages had 2 KB, to spare the disk, and `--seal-age` was 2 minutes, so that the packs could level off within the run.

    eval "$(CEPH_BYTES=$((20<<30)) scripts/ceph.sh start)"
    go run ./lab/cmd/lab run design-target --seed 9020 --store 's3://h10?endpoint=http://127.0.0.1:6840' \
        --set duration=20m --set settle=3m --set cluster.workers=32 --set tenants.count=64 --set watch.sample=1 \
        --set 'cluster.env=[GOMAXPROCS=2]' --set 'cluster.flags=[--seal-age=2m]' \
        --set 'groups.*.site.kb=2' --set 'groups.*.site.links=10' \
        --set groups.giant.count=8 --set groups.giant.site.slow_ms=1000..1400 \
        --set groups.steady.count=1000 --set groups.steady.delay_ms=2000..4000 \
        --set groups.small.per_minute=270 --set groups.popular.per_minute=30 --set groups.popular.sites=50 \
        --set faults.0.at=10m --set faults.0.for=2m

The load asked for about 2,000 pages a second, and got them until sealing began. From then on the cores were about 85% busy, half of the measured CPU was Ceph's, and Ceph failed some reads and uploads. About 80 objects a second were written under `data/`.
We listed that prefix every 30 s. It holds the garbage, and also the packs and frontiers that are still needed.

| minute | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 23.5 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| objects | 4,663 | 14,472 | 12,627 | 11,011 | 12,088 | 10,581 | 11,141 | 12,703 | 13,474 | 12,221 | 1,442 | 0 |
| MB | 550 | 449 | 410 | 413 | 507 | 524 | 558 | 703 | 780 | 529 | 65 | 0 |

- **The number of objects had no trend.** From the fourth minute to the twentieth it was 8,777 to 15,667, with a mean of 12,106 in the first half of that time and 11,685 in the second. None was left three minutes after the last crawl had ended.
- **Their bytes were less level,** with means of 452 and 609 MB. While Ceph was at its slowest, and our listing took up to 24 s, the objects older than five minutes rose from 12 to 1,107, and the bytes to 824 MB. Half a minute after that count there were 23, and 517 MB.
  We did not tell garbage from pages that waited to be sealed. Seven passes logged that they took long, 31 to 52 s, and each deleted 1,666 to 4,828 objects.
- **All 5,773 finite crawls finished,** and the 1,008 endless ones ended when they were cancelled. All 6,781 archives, with 1,559,335 pages, were checked, and none had a page lost, doubled or wrong. The rack's crawls saved again within 9.1 s, by polls 5 s apart.
- **Six of the eight giants missed their share, and the worst got 5.2% of it in five minutes.** Only 55% of the slots were busy, and the giants' rates had little to do with their weights.
  A second run of this load showed the same, and [traced it to the open bug of workers that are short of CPU](30-turns-and-addresses.md#how-low-a-giant-falls-when-cpu-is-short).

Two trials of under three minutes came first, to choose the load. One, with 80 workers and 3,000 crawls, saved about 1,500 pages a second, and was stopped before its audit. The other saved 2,800 for 80 s, before sealing by age began, and was too short to judge shares.

### H11: a sealed file that landed after its crawl had retired stayed for good

**How it showed.** A worker that is frozen or cut off can finish an upload long after another has sealed the same records. Nothing listed that file, and nothing deleted it.

**The cause.** A crawl's folder was looked at when it retired, and at most once more, 30 s later.

**The fix.** The leader goes through all folders, 5,000 objects a minute, and rests for six hours between rounds. It deletes a file only if the crawl's stored record names another at the same place (`upkeep/strays.go`).
A folder without a readable record is left alone, since it may be all that remains of a crawl.

That left a file which lands more than an hour after its crawl was *deleted*. So when the ledger forgets a deletion, the leader now leaves a tombstone: an empty object under `ended/deleted/`.
The sweep empties a folder that has one, unless the ledger or the store has the crawl again. Tombstones are deleted after 30 days, or a tenant could pile them up without bound. An upload would have to be held up for longer than that to stay.

**Tests.** `TestAFileThatLandsLongAfterItsCrawlHasRetiredIsDeleted`, `TestAFileThatLandsLongAfterItsCrawlWasDeletedIsDeleted` and `TestOldTombstonesGoAndNoneCostsACrawlThatExistsItsFiles`.

**The cost.** Five pages of a listing a minute, and a read for each crawl in them that has several files. The tombstones take one more listing a minute, and an empty object for each crawl deleted in the last 30 days.

**The sweep was checked independently,** before it had tombstones, by review of which names the sweep can delete, and by turning it off, which fails the test.

**The tombstones were too,** by review of a full store and of a restored crawl. A test fails if they are not written, if they never expire, or if the look at the record is left out.

### S2: a list of ended crawls loaded all their seeds

32 lists of 120 crawls, each with a megabyte of seeds, took a coordinator to 6 GiB. A page was cut to size only after all its records had been read and decoded.
Storing more than 1,000 seeds as a list had hidden that, but 500 long seeds make as large a record.

The catalog now ends a page once it has read 4 MiB. Nothing tells a record's size beforehand, so it reads only the first 32 KiB of each side by side, and larger ones singly as the page reaches them.
WASAPI reads its crawls in the same way. An answer has about 2 MiB of seeds and patterns at most, where it had 8.

**Test:** `TestPageOfLargeRecordsEndsByItsBytes`. **Cost:** pages of large records are shorter, and take one more call to the store for each.

### review 10: a list with a wrong cursor left out old crawls

**How it showed.** The check of [review 7](32-index-at-capture.md#review-7-wasapi-left-out-old-crawls-if-it-was-asked-for-files-before-a-time) found it. `GET /v1/crawls` with a `cursor` such as `zzz`, or the first nine characters of an id,
listed the crawls below that while they were in the ledger or the cache. After a restart the answer was a 200 with no crawls and no next page.

**The cause.** It is that of review 7: the store is listed only from a whole id, and any other cursor silently passed it over.

**The fix.** Such a cursor gets 422, as WASAPI's does. The catalog now gets no bound but a whole id.

**Test.** `TestACursorThatNoPageGaveIsRefused` in `coordinator/server`.

**The cost.** A client that made up a cursor, or sent `null` for the first page, gets an error.

**Checked independently,** by reading. Every `next` of this list is a whole id, also in f72ae09 and ffef108, whose ids have the same form. The client and the dashboard send no other cursor. Nothing was found.

### review 11: an ended crawl showed settings that it never had

**How it showed.** The check of [review 7](32-index-at-capture.md#review-7-wasapi-left-out-old-crawls-if-it-was-asked-for-files-before-a-time) found it. A crawl with a `delay_ms` of 0 ended, and the operator then set its tenant's `min_delay_ms` to 500.
The crawl was shown with 500 until it retired, and with 0 from then on. So one that had ignored robots.txt could be shown as obeying it.
The other way round, a crawl that tighter bounds had made obey was shown as ignoring it once it had retired.
A retry takes the settings that are shown, and so it was accepted until the old crawl retired, and got 422 afterwards.

**The cause.** A record has the spec that was asked for. The ledger laid the tenant's present bounds over it, whatever the crawl's state, and the catalog laid none.

**The fix.** If the bounds change a crawl's spec at the moment when it ends, its record gets the changed one, as after a `PATCH`. No bounds are laid over an ended crawl.
A retry keeps within the present bounds, as a schedule's run does. Its body is still refused if it asks for more.

**Tests.** `TestAnEndedCrawlShowsTheSettingsWithWhichItEndedWhereverItsRecordIs` in `coordinator/upkeep`, and `TestARetryKeepsWithinBoundsThatWereTightenedSince` in `coordinator/server`.

**The cost.** The end of such a crawl writes its spec once more. No format changes.
A crawl that ended under an older release shows what was asked for, since nothing recorded the bounds of its time.

**Checked independently,** with 40 crawls that finished in one commit under tightened bounds, at seven sizes of spec from 3 KB to 250 KB, on both sides of the size that gets a key of its own. All kept their settings when the bounds were lifted and all disks were lost. Nothing was found.

### api 4: a download that a deletion overtook reported damage

**How it showed.** In the recorded check, seed 9008, a WACZ and a log were asked for just as their crawls were deleted. Their coordinator was cut from the store, for 9 and 14 s more.
Both then got 503, which said that the crawl's data was damaged and that the operator should be told. The coordinator logged that too. Nothing was damaged or lost, and a new call got 404.

**The cause.** The download had found the crawl before the deletion, and read its sealed file's index after the collector had removed it. The server's `isDamage` took any missing object for damage.
A failed read of unsealed pages looks the crawl up again, and so finds that it is gone. One of a sealed file's index did not.

**The fix.** Any call about one crawl that fails for a missing object now looks the crawl up again, and answers 404 if it is gone (`unlessDeleted`).
A download that has begun still breaks off, and a WASAPI list that a deletion overtakes can still say that it is incomplete, and must be asked for again.

**The test.** `TestADownloadThatADeletionOvertakesReportsNoDamage`, in `internal/coordinator`. It also checks that a crawl which still exists is called damaged.

**The cost** is one more look at the ledger for a call that meets a missing object.

**Checked independently,** and nothing had to be mended. The WACZ, the CDXJ, the log, both forms of the report, the activity, a lookup, a retry and a signed link were each run against a missing index.
All reported damage while the crawl existed, and got 404 when a deletion overtook them. A deduplicated crawl whose base has lost its files still reports damage for a WACZ with originals.
A plain WARC, also by `name=`, breaks off in both cases, since its answer has begun before it reads the store.
Two cases were only read. A missing record counts as damaged while anything else shows that its crawl exists, so the first error stands. And the second look is the same as the first, with the same caller, so it tells no tenant of another's crawl.
