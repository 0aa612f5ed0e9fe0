# The design target on the real web

`real-target` is the design target on the web of `real-day`: 1,000 workers, 10,000 crawls and 3,000 new ones a minute. It ran twice on separate VMs with Ceph, and a rack lost its power after 460 s.

**The rate was reached, but neither audit was clean: some slow crawls missed their shares.** Starts and the leader's CPU missed their aims too. [The journal](../114-the-design-target-again.md) has the causes, as far as they are known.

## How it ran
    FLEET_DNS=1 CEPH_COPIES=1 CEPH_GRACE=20 CEPH_BYTES=$((20<<30)) lab/fleet.sh FLEET ME start
    lab/fleet.sh FLEET ME load real-target --seed 43011
    lab audit .cache/fleet/logs/run --faults faults.txt

One VM had the clients, and three a coordinator each. Most had Ceph, sites and 20 or 25 workers together, on eight cores. The lost rack's had only workers, on six.
Their network ran through tunnels, which took over a quarter of the CPU and made a round trip 4 ms. Their processors differed, and their hosts took up to a third of some. What differs from `real-day`, or from a real cluster:

- New crawls have 5 to 100 pages and rest for 0.1 to 0.5 s. Five pages in six are fetched by 100 giants, whose sites have no third parties. Pages have 30 KB.
- Ceph keeps **one copy**, for want of disks, and the lost rack has only workers. [Smaller runs](#a-rack-that-takes-the-leader-and-a-ceph-host-with-it) lose a Ceph host and the leader too.
- A hundredth of the archives is checked, and none is downloaded while its crawl runs.

## The two runs
The first also had `FLEET_FLAGS='--gc-grace 30s --seal-size 100MB'`. The collector was mended between them.

| | aim | first | second |
|---|---|---|---|
| commit, seed; VMs, and how busy | | bfaada9, 43010; 44, 86% | 8f22d80, 43011; 54, 80% |
| pages saved; a second, from 2 minutes to the rack's loss | 50,000 | 31.8 million; 59,000 | 36.3 million; about 57,000 |
| worst share in five minutes; median | 90% | **64.4%**; 97.8% | **81.1%**; 98.8% |
| crawls below 90%, of 9,700 | none | **280** | **62** |
| worst giant in 30 s | | 32% | none at all, while reads of the store timed out |
| start at p50; p99, with sites whose names are slow or fail | | 246 ms; 3.4 s | 328 ms; 3.4 s |
| start at p99, of the largest group without such names | 250 ms | **1.45 s** | not worked out |
| stretch at p99 | 1.2 | **3.6** | **2.9** |
| status at p99 | 50 ms | **868 ms** | **167 ms** |
| orphans; seen to save again at p50; p99, by polls 5 s apart | 5 s | 2,428; 3.5 s; 9.0 s | 2,321; 3.7 s; 9.2 s |
| they had a page again, by the workers' logs, at p99 | | within 5.1 s | within 5.3 s |
| garbage | flat | **grew**: a tenth was deleted | peaked at 195,000 packs, and fell to 105,000 under three quarters of the load |
| the leader | 1.2 cores | **2.5 cores**, 5.6 GiB | **2.7 cores**, 5.3 GiB |
| archives checked | | 351, all right | **none**: we took the store away too early |

No count fell, and no request broke politeness. The first audit also reported 12 embeds that were asked for before robots.txt. The one that we traced was its own mistake over two machines' clocks, and with that mended the second reported none.

A third run, on 92 VMs with Ceph apart, was given up after three minutes. One Ceph host got two fifths of its CPU, and the whole store then stalled.

## A national domain beside the ordinary day
    FLEET_WORKER='4 960 2GiB' lab/fleet.sh FLEET ME load national-day --seed 46521 --set cluster.workers=20 --set cluster.slots=960

`national-day` has 20 million seeds, a third of them dead. It ran on 20 VMs, six of them for Ceph with one copy. **The aim of 3,500 pages a second is missed**, since the crawl's holder cannot hand out more.
Each column is one run, which ended before the list was read, so nearly every page was a new host's first. The holder was killed once.

| workers | 300 of one core and 512 MiB | 20 of four cores and 2 GiB |
|---|---|---|
| commit, seed | 3b0e62d, 46520 | 59dac26, 46521, with the coordinators of 9cda465 from 211 s on |
| the national crawl's pages a second; dead hosts given up | **1,100**; 500 | **1,900**; 850 |
| seeds read in a second; the holder's peak memory | 12,000; 388 MiB | 31,000; 829 MiB |
| it had that rate again, after losing its holder | 20 s | 33 s |
| other crawls' start at p50; p99; their stretch at p99 | not audited | 126 ms; 401 ms; 0.98 |
| the audit, with 99 archives checked | | Nothing was lost or doubled. **One giant got 89.8% of its share, and [130 rests were too short](../65-short-rests.md)** |

The national crawl itself used about 2,000 slots of the 5,000 that it asked for. The audit did not judge its share.

## A rack that takes the leader and a Ceph host with it
300 workers and 2,000 crawls ran on seven VMs, with three copies on six Ceph hosts. One VM, with 75 workers, the leader and a Ceph host, was cut off and lost its power.

    lab/fleet.sh FLEET ME load rack-on-machines --seed 7102 --set duration=80s --set drain=30s \
        --set watch.status=400ms --set watch.impatient=true --set watch.hedge=500ms

| seconds after the loss | d62003b, 7101, for 110 s | f0ed56c, 7102 | f0ed56c, 7103 |
|---|---|---|---|
| the lost Ceph host had | the leading monitor | no monitor | no monitor |
| a new leader leads | 0.5 | 0.9 | 0.6 |
| the rack's leases end; no other did | 4.6 | 5.0 | 4.7 |
| Ceph gives the disk up | 7.7 | 3.4 | 3.2 |
| crawls that lost their holder | 502 | 491 | 499 |
| they are seen to save again: p50; **p99**; worst | 10.1; **10.9**; 11.7 | 6.2; **7.8**; 8.4 | 6.0; **7.7**; 8.1 |
| the slowest start in the next ten seconds | 0.8 | 1.3 | 0.9 |
| the audit, of every archive | passed | passed | passed |

**The aim of 7 s at p99 is missed.** With a monitor lost, Ceph sets the pace: its monitors took 3.7 s to call an election, and 4 s to hold it. Without, the leases do, since a new leader begins their clocks afresh.
Most of the slowest crawls had their first page after 5.5 to 6 s, and were seen to have saved it 2 s later. We did not find what they waited for. Polls add up to 0.5 s.

The 12 to 13 s of [the last check](failing-parts.md#the-lost-rack) are not comparable, since its polls could wait 3 s for the lost coordinator.
