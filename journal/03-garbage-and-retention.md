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
Retiring a crawl lists its folder once, and deletes the files that lost the race to be sealed. The [last check](../lab/reports/04-one-machine.md) saw the collection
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
