# Checked on separate VMs, a last time

Someone who had written none of the system put it under load on VMs of eight cores, with three copies in Ceph, made faults, and held the record
against [the promises](../docs/promises.md) with `lab audit`. Every archive was downloaded. Every run is listed here, and none was repeated to get a pass.
**One found a breach of politeness**, which a second confirmed and which was mended afterwards, and **one lost rack took 34 s**. The VMs' speeds vary, and single ones had up to 43% of their CPU stolen.

## Faults under load
Three VMs each had a coordinator, four workers and a Ceph host, on disks that lose unsynced writes with the power. A fourth had the sites, the
clients and four workers. Whatever exits is restarted after a second, and noted.

    fairshare coordinator ... --seal-size 2MB --seal-age 100s --gc-grace 20s --gc-period 5s --keep-ended 45s
    lab load calm-then-storm --out run --api ... --web ...
    lab audit run --faults faults.txt

| commit | settings | faults | crawls | pages | audit |
|---|---|---|---|---|---|
| 60ee1d9 | `--seed 1 --set duration=150s` | a rehearsal of four | 701 | 90,078 | passed |
| 27698ff | | the script below, then 20 at random | 4,836 | 789,366 | passed |
| 27698ff | `--seed 9203 --set duration=11m` | 30 at random | 2,359 | 369,581 | **failed**: four rests were too short |
| 1d89f79 | `--set duration=19m` | two clock jumps and an empty disk, the script, the same 20 | 3,999 | 629,690 | passed |

No node died by itself. The random faults were power failures, cuts of every shape, frozen racks, rolling restarts, old and empty disks and,
with seed 9203, slow disks, clock jumps and 6% loss.

| the script, in order; the slowest crawl's recovery | 27698ff | 1d89f79 |
|---|---|---|
| the leader's rack is cut off and loses its power, and returns after 28 s with only Ceph's disk | 11.2 s | **34.3** |
| a rack is cut from the other two for 13 s | 10.4 | 9.9 |
| one-way cuts of 12 s, outwards; inwards | 11.6; 8.5 | 12.2; 10.3 |
| the leader is frozen for 10 s; returns on an old disk; on an empty one | no lease ended | the same |
| the three racks lose their power for 6 to 8 s, and the other workers are killed | 23.6 | 23.0 |
| clocks jump by +240 s and −420 s | no lease ended | the same |
| four workers' disk is full for 35 s: the longest stall of their lasting crawls | 5.0 | 6.3 |
| every VM loses 3% of its packets for 45 s | no lease ended | the same |

| | 27698ff | 1d89f79 |
|---|---|---|
| worst share of 225 crawls in five minutes: before the faults | 96.7% | |
| across them; the median | **80.7%**; 88.3% | **76.4%**; 87.8% |
| in the calm from 18 s after the last | 96.3% | 96.7% |
| start p99: before the faults; over the run | 0.16 s; **5.9 s** | 0.14 s; **5.8 s** |
| slowest recovery among the random faults | 29.1 s | 33.1 s |
| suspends, cancels and `PATCH`es, none obeyed late | 2,979 | 2,442 |
| `Retry-After`s, all kept | 2,602 | 2,062 |
| crawls taken from frozen workers; downloads; sealed files | 75; 7,780; 7,522 | 76; 6,326; 5,853 |

So two known misses stand: starts during faults (since [partly mended](starts-through-faults.md)), and shares in windows that span several outages. The longest stalls came when one fault followed another within
seconds. Crawls on other racks then waited as long, and at 27698ff Ceph's monitors were seen to hold elections meanwhile.

The audit's own *recovery* line for these runs says up to 436 s, and is no guide. It waits for a page under a new lease, and a crawl may keep its
holder through a full disk or a short cut. So the full disk's row gives the longest gap between rises of `saved`.

## What broke
**A new holder can rest by the old delay.** With seed 9203, a holder was cut from the leader alone, and kept its lease through the other
coordinators. A `PATCH` then raised `delay_ms` from 0 to 1,500, and it obeyed. The leader ended its lease, and the next holder asked four hosts again too
soon, one of them 0.27 s after the last request had been given up. By our reading, `Gate.Leave` keeps a lost holder's rests for the delay that it last reported,
which was 0. So it costs one short rest for each host, never shorter than the old delay. Since 072a09f the gate remembers for a minute when each crawl lost a holder, and rests a successor
whose delay is longer. That has a test in `internal/gate`, but has not been run on VMs.

`lab load unheard-patches` repeats it. At 1d89f79, the packets from the fourth VM to the leader's were dropped five times for 8 s, and it **failed**: 12 rests were too short among
298 patched crawls, of which 19 changed holder. None was among 326 that had the long delay from the start, of which 26 did. (It failed *finishes* too:
two crawls were submitted during the last cut, 3 s before the run ended, which left the client no time to try again.)

**After a clock jump, Ceph did not notice a lost host.** In the 34 s above, a new leader led within 0.4 s, but no surviving worker had an answer from the store until the rack was back.
A minute earlier, the clock of another Ceph host had twice been set back by 150 s for 10 s. Those jumps were meant for another run. Ceph's logs of that minute went
with the later power failure, so we made the same jumps on an idle Ceph and cut a host off. After 23 s `ceph osd stat` still counted it as up: it takes two reports,
and the host that had jumped made none. Saving is [only as available as the store](three-cuts-in-a-row.md).

## The lost rack, with 300 workers
Until now this had been measured on Ceph with 14 workers. Here 300 ran on eight VMs, with six Ceph hosts, and 2,000 crawls saved about 5,500 small pages a second.
Two VMs, with 75 workers, the leader, and a Ceph host with a monitor, were cut off and lost their power. Each crawl was polled every 0.8 s, which is in the figures.

    lab/fleet.sh FLEET ME start
    lab/fleet.sh FLEET ME load rack-on-machines --seed 6029

| commit, seed | the rack came back | orphans | recovery p50 | p99 | worst | pages | audit |
|---|---|---|---|---|---|---|---|
| 60ee1d9, 1; a rehearsal of 150 s | after 30 s | 508 | 6.7 s | **11.2** | 11.9 | 786,942 | passed |
| 27698ff, 6029 | after 46 s | 505 | 7.0 | **11.5** | 11.7 | 1,628,740 | passed |
| 27698ff, 6030 | after 56 s | 503 | 11.1 | **13.0** | 13.4 | 1,563,612 | passed |
| 27698ff, 6031 | never | 522 | 10.9 | **13.2** | 13.3 | 1,642,473 | passed |
| 1d89f79, 6029 | after 50 s | 506 | 11.3 | **13.7** | 13.9 | 1,637,659 | passed |

The aim was 15 s. At 27698ff a new leader led within 0.7 s, only the lost workers' leases ended, and Ceph gave its host up after 5.5 to 7.1 s. That last wait is most
of the figure, and everyone shares it: crawls on other racks went 6 to 8 s without a new page in the median, and up to 13 s. Ceph was set to
notice a loss after 3 s, where its default is 20. Starts took 60 to 80 ms at p99 before the loss, and 3.1 to 3.3 s over those whole runs.

With seed 6032, at 27698ff, the leader was frozen for 10 s, and no crawl moved. Then every machine but those of the sites and clients lost its power, for up to 22 s. All 2,002 crawls saved
again within 17 s of its return, and the audit of 1,356,656 pages passed. In these runs Ceph's disks kept their unsynced writes.

## Not shown
Repacking was on, but cannot be seen from outside. Each `Retry-After` came from a host that only one crawl wanted. Pages were small, so that Ceph did not fill.
