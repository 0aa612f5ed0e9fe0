# Checked independently

Someone who wrote none of the system listed [its promises](../docs/promises.md) from the documents, and held the
program to them with new tests, workloads and seeds. No run lost or doubled a saved page, or lowered a count.
Six other things broke. Each figure is from a single run. The two that were left were fixed later, and [checked again](checked-again.md).

## What broke
1. **A request was delivered long after it had been given up.** A closed socket goes on sending. When a rack that had
   been cut off from the sites for 12 s came back, its kernel delivered what its workers had abandoned: 92 requests for pages
   that were saved by then, and 66 breaches of the new holders' rests, within three seconds. No simulated network had shown it.
   Sockets now discard on close, unless they are idle (eb69415). The same cut on the VMs then left no trace, under another seed;
   in network namespaces, the seed that had failed passed.
2. **Orphans waited on a dead gateway.** In network namespaces a lost rack took 18.7 s at p99. Ceph's pause had used up the
   [budget for hedges](object-store.md). After the fix (4606ba4), four such losses took 11.1 to 13.5 s.
3. **Crawls pile up on the first worker to return, and stay there.** After a power failure 257 of 304 crawls were
   on 2 of 14 workers. `lab run pile-up` puts 300 on one of eight: they got 62% of their share at worst and 71% in the median, in the
   five minutes from 25 s after the last worker was back. `share.relieve` moves no crawl that is owed less than a hundredth
   of the excess, so the worse the crowding, the fewer qualify. With that floor capped, a trial gave 96% and 98%.
4. **A holder that is cut off cannot hear of a change.** It goes on under the old terms until just before its lease ends, which is
   up to 2.85 s and not 2. Seen once in each run on VMs, 2.3 s after a `PATCH`; suspending and cancelling travel the same way. Stopping sooner would
   stall all crawls in more elections.
5. **Suspending, resuming or cancelling a finished crawl was 409**, where the contract says 200 (c63cc35). Nothing else in
   `go test ./lab/e2e -run Contract` disagreed with the program.
6. **Three fault checks had been loosened too far** (57734a3, e19b931). A worker that called the gate about 250 times a second
   passed, any component's first reads were free, and any trouble of the ledger, even slowness elsewhere, excused a false
   rejection. They were tightened (67dfb1f), that worker is now a planted bug, and 300 seeds pass.

## On separate VMs
Three VMs of four cores each had a coordinator, a Ceph host (`scripts/ceph.sh host`) and four workers. A fourth had the sites,
the clients and two workers. Coordinators ran with `--seal-size 2MB --seal-age 45s --gc-grace 30s --gc-period 5s --keep-ended 60s`,
so that sealing and collecting met every fault. Nodes were restarted a second after any exit. The load was
`lab load machines --seed 201`, as in [the lab's guide](../lab/README.md): 2,220 crawls and 395,120 pages, at 5a6510d.

| fault | recovery p99, or else the longest that a crawl saved nothing |
|---|---|
| the leader's rack loses power and network, and returns without our data | 12.3 s; crawls elsewhere stalled 6.7 s with Ceph |
| the leader is frozen for 10 s | 5.4 s, and no lease ended |
| the leader returns on an old disk | 3.0 s |
| one rack loses power for 3 s | 5.6 s |
| one rack is cut off for 12 s: both ways, outwards, inwards | 15.3, 15.1, 16.1 s |
| all three lose power for 3 s | 16.5 s |
| one disk is full for 22 s, and its coordinator is restarted | 4.3 s |
| a rolling restart | 1.5 s |
| all three disks are full for 20 s | 22.7 s. Each coordinator exited, and then waited for room |

The leader also returned on an empty disk, clocks jumped by up to ten minutes, and one disk was held to 60 operations a second.
That run failed its audit, for 1 and 4 above.

At ebb68e2, with `--seed 202`, the leader's rack was lost again (12.5 s). Then came 575 s with 34 faults drawn
from those kinds, and by hand an old disk, a one-way cut and a power failure everywhere, which the draw had left out
or had not aimed at the sites. Of 2,950 crawls and 569,918 pages, the audit found one breach, which is 4 above, so **it
failed too**. Recovery from a cut or one rack's power failure took 10.4 s at most at p99, and no node died by itself.

Beside that, one VM ran `fairshare up` with the folder store under `one-machine`, and lost power seven times:
182,178 pages, and the audit passed.

## On one machine
- `lab run odd-mix`, without faults: worst share 95.1%, start p99 60 ms, stretch p99 0.92.
- `lab run odd-faults`, with overlapping faults on five coordinators: passed.
- Network namespaces, with Ceph and an ext4 disk each, which lost power by `EXT4_IOC_SHUTDOWN`. With the folder store's fsync
  removed, that damaged crawls, so it does drop writes. Seven minutes of 34 random faults passed, at eb69415.
- A worker whose disk is full reports `disk_full`, and loses nothing, but keeps its crawls: those with large pages stalled for all of the 20 s. They are [now moved](where-the-neighbours-time-went.md#a-full-disk).
- A clock that is a day off makes S3 refuse that node. Its crawls stalled until it was set right, after 12 s.
- The [disk guard's](the-disk-guard.md) run that once hung did not recur, in four more seeds or in any run above. Its cause was found later.

## What this did not see
Ceph's own disks were never lost, and it shared the machines, so its pauses are in every figure. The audit times a
recovery until a *new holder* saves a page, which overstates it for a fault that moves nothing, such as a full disk.
