# Fifty thousand pages a second

The design target had only run on one machine, at a tenth of its page rate. This is what it took on separate VMs with Ceph.
The last run kept 54,200 pages a second for six minutes and lost nothing with a quarter of its workers. **Its audit still failed**, on the share
of one crawl in 9,701. [The results](../docs/results.md#on-separate-vms) have the three full runs side by side.

## The machines
A run at a tenth of the size said that we would need 170 cores, tunnels included, and Ceph a terabyte for three copies. We planned 110
small machines and could have 26, later 33, of eight cores and 24 GB of disk each. So most machines had Ceph, sites and workers together,
and Ceph kept **one copy**. No Ceph host was lost in these runs; [other runs](checked-on-vms-last.md) do that.

The last run's list for [`lab/fleet.sh`](../lab/fleet.sh) had three `coordinator` machines, 24 with `ceph`, `sites 2` and 31 or 32
`workers`, and four with 62 or 63 `workers` in rack `d`. On each of them, and on one more:

    FLEET_FLAGS='--gc-grace 30s --seal-size 100MB' CEPH_COPIES=1 CEPH_GRACE=20 CEPH_BYTES=$((21<<30)) lab/fleet.sh fleet ADDRESS start

Then, on that one, with the power of rack `d` cut after 375 s and noted in `faults.txt`:

    lab/fleet.sh fleet ADDRESS load design-target --seed 26 --set drain=60s
    lab audit .cache/fleet/logs/run --faults faults.txt

Workers used 61 cores, Ceph 23, the sites and clients 13, the coordinators 4, and the tunnels 43. The VMs' hosts took another 18 for themselves.
The ordinary day had three copies, `--gc-grace 30s`, and three coordinator machines, eight Ceph hosts, six with 50 workers each and two with the sites.

## The bottleneck, as it moved
| run | what happened | cause | remedy |
|---|---|---|---|
| 14 VMs, 4630998 | 8,000 to 20,000 pages a second of 21,000; `SlowDown` | The bucket's index had 11 shards, and several lay on a starved disk with one queue. Every gateway waited for it | 8 shards for each host, and four queues for each disk |
| 26 VMs, c06ecda | 50,000 for two minutes, then none | A machine with a quarter of the sites filled its tunnel and dropped 1.9 million packets. Its Ceph disk missed heartbeats, and shut itself down with the only copy | Sites on all machines; Ceph's usual 20 s of patience |
| seed 24 | 52,300; Ceph filled after the crawling | **Ours:** the collector deleted about 190 objects a second, of 800 | Below |
| | one request overlapped another | **Ours:** a reset is sent once | Below |
| | lists took 1.3 s | **Ours:** they read retired crawls from the store | [Coordinators recall them](lists-without-the-store.md) |
| | 173 crawls never finished | The workload asked two minutes of one host in each minute | Smaller sites, [checked independently](checked-last.md) |
| seed 25 | 1,273 shares under 90% | Machines 89% busy. Each request came 60 ms late on average, and 110 to 140 on the two worst | More machines, the worst left out, workers at the usual priority: 35 ms |
| seed 26 | one share of 49% | **Ours, and open:** turns at the favourite host | Below |

### The collector
It listed a generation, deleted its garbage 64 objects at a time, and went on to the next. On an idle Ceph that gave 1,100 a second. On
a busy one it was five minutes behind after nine, and the store held 330 GiB for 170 of archives. It now sweeps six generations at once,
and may have a call open for every four workers, not ten. That gave 250 to 730 a second in seed 25, and 620 to 1,350 in seed 26, while a pass lasted. The store peaked at
279 GiB in seed 25, and was 191 three minutes later. Those runs also had a shorter grace and smaller files, so not all of that is the sweep's.

It is not free. In seed 25 everything that waited for the store was slower: lists, the status of retired crawls, and stretch, at 1.36 against 1.17.
Deleting in batches was not tried. Nor was giving the sweep to workers, as sealing is, which a larger cluster will need.

### A reset is sent once
Five requests in 52 million came too soon. The four that we traced each overlapped an earlier request for the same URL, which the site had
answered in full although the worker must have given it up. A worker resets the connection of such a request, so that the system does not
deliver it later. But nothing repeats a reset that is lost, and those runs were losing packets.

**Our first remedy was wrong.** We lengthened the rest after an abort from 100 to 700 ms, to allow for TCP sending the news again, which for a
reset it never does. Now a request that the site has acknowledged ends with an ordinary close, which is repeated, and only one that it has not is
reset. The longer rest then makes sense, and stays. Seed 26 had no such request, but it also lost fewer packets, so that is weak evidence.

## What is left
- **A host that is nearly full overflows.** The favourite site of seed 26 was wanted by 255 crawls, for 86% of its time. Passing it from one
  crawl to the next took 156 ms on average, where the rest is 100. That makes over 100%, so its queue grew: stretch at shared hosts was 80
  at p99, and a crawl of weight 1 got ten requests of 42 ms in five minutes, half its share. [The causes were found later](shares-at-a-shared-host.md#a-nearly-full-host), and mostly mended.
- **The leader uses 2.01 cores**, and the other coordinators 1.05. Its profile is flat: serving calls 27%, applying 10%, the store 10%, the
  scheduler 10%, the API 7%, Go's collector 5%, the planner 3%. Next would be to keep workers' renewals and commits away from it.
- **A store that is slow for some makes the leader move crawls.** In the first run it took the partitions of workers that "cannot reach the store"
  776 times, and each move is more reads. Its rule looks for a minority that fails, and so mistakes full gateways for cut cables. Nothing was lost; what
  it cost was not measured. It did not happen in seed 24; we did not look in the others. [Mended since](a-swamped-store-is-not-a-cut.md).
- After the loss the rate is 42,500, as the giants have a quarter fewer slots. We did not try for 50,000 without them.
