# Lists without the store

## The problem
At the design target, on separate VMs with a busy Ceph, a status took 18 ms at the median and 65 ms at p99. A list took
100 ms and 1.26 s, against a bar of 100 ms at p99. The lab pages through all crawls, 100 at a time. 29,000 were made in
eight minutes, and all but 2,000 of those that had ended were [retired](retention.md), so most pages cost two listings of the
store, one after the other, and up to 100 reads.

A tenant fared worse. Once anything of anyone's had been retired, the last page of every list asked the store, and failed
while that was down. So did the status of a crawl that had ended 40 s before.

## Options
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

## What we do
Each coordinator *recalls* the crawls that its mirror sees retired, until newer ones fill `--recall-ended` (64 MiB). That is about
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

## The soak
`go run ./lab/cmd/lab run soak --set watch.list=200ms --set 'cluster.flags=[--keep-keys=1m]'`, on one machine with a folder for a store:
20,150 crawls, and every check held. Lists took 7 ms at the median and 28 ms at p99, and statuses 12 and 22 ms. But a folder is quick:
with `--recall-ended=1MiB`, for six minutes, lists took 10 and 30 ms. So these runs show right answers and the cost in memory, and not the gain.

| resident MiB of the three coordinators, after | 3 min | 4 min | 5 min | 6 min | 9 min |
|---|---|---|---|---|---|
| 64 MiB, never full | 162 to 211 | 170 to 229 | 179 to 234 | 186 to 242 | 209 to 265 |
| 1 MiB, full within two minutes | 156 to 206 | 158 to 213 | 162 to 209 | 165 to 198 | |

So a coordinator's memory is no longer flat in ten minutes. It gains about 4 KB for each crawl, four times the heap as `GOGC` is 300, until
the bound is reached. At the default that should be some 260 MiB more than before, which we have not run.

## What is left
- A coordinator that has restarted, or reloaded its mirror, asks the store about all that was retired before. Having no floor for
  each tenant from that time, it does so for the last page of every tenant's list.
- A page below the floor costs as many reads as ever. The last page of a tenant with a long history is always one.
- The memory is not divided among tenants. Crawls with a megabyte of seeds push others out, whose lists then need the store again.
- The figures from VMs above are from before this change.
