# 43. The cost of a polite page

At full speed a CPU-second saves about 2,000 pages, and on the ordinary day a quarter of that. We aimed at 750 on 300 small workers, 1,400 on a few large ones, and a leader
under 1.2 cores at the design target. **All three are missed.** We removed calls and wake-ups, took work off the leader, and now recommend one large worker for each machine, which gains more than all the rest.

## The result
f72ae09 and 794e122† ran alternately on an otherwise idle machine of 32 cores. Each run was cut to 160 s, and a twentieth of the archives was checked.

    lab run ordinary-day --set duration=160s --set drain=1s --set watch.sample=0.05
    lab run ordinary-day ... --set cluster.workers=8 --set cluster.slots=2400 --set cluster.memory_mib=2048

| | f72ae09 | now |
|---|---|---|
| 300 workers: pages per CPU-second | 395, 416, 450 | **509, 503, 487** |
| the busiest coordinator, cores | 1.05, 1.07, 1.00 | 0.81, 0.83, 0.87 |
| start at p99, ms | 277, 483, 295 | 199, 219, 152 |
| status at p99, ms | 57, 124, 66 | 80, 90, 76 |
| 8 workers: pages per CPU-second | 683, 710, 761 | **842, 845, 801** |
| start at p99, ms | 290, 514, 306 | 193, 169, 196 |

The two sizes ran at the same time, on 22 and 10 cores, and shared one disk. So the machine was two thirds busy, and both versions' figures are lower than on a quiet one: f72ae09 has had 455 to 530, and 951.
The difference includes all the features added since. Only the checks that need a longer run failed, which are finishing and shares in five minutes. The large workers aborted 304 to 367 requests of 820,000 after the warm-up, and the small ones none.

Other figures, on five cores of a busy machine:

| | pages per CPU-second |
|---|---|
| half the ordinary day on one worker of 9,600 slots and four cores, for 85 s | 1,022 |
| `real-day` for nine minutes without its fault, with pages of 8 KB, one run. It had 346 to 462 on other machines | 620 |
| Heritrix 3.13.0, once warm, on 600 hosts like the steady crawls' and 400 pages a second (`lab/peers/peers.py polite_heritrix`) | 129, 119, 119 |

**Not every workload gained.** `rack`, cut to 75 s with 75 of 300 workers killed at 55 s, had 394, 447 and 424, where f72ae09 had 414, 445 and 485. Its 500 crawls saved again after 4.49, 4.40 and 4.44 s at p99, against
4.34, 4.31 and 4.31. All six audits passed, and no living worker lost its lease.

## Where the CPU went
From `perf record -g` on a quarter of the ordinary day, before the changes:

| | a small worker | a large one |
|---|---|---|
| ms for each page | 1.67 | 0.70 |
| records and links | 39% | 47% |
| gRPC | about 20% | under 2% |
| Go's scheduler and monitor | 10% | 5% |
| fetching | 8% | 11% |
| packs, repacking and sealing | 5% | 8% |

A small worker saved 15 pages a second, and made 15 calls. Eight were exchanges with a giant's holder, of which three said nothing and three reported the end of one visit.
Three coordinators take 1.1 to 1.3 cores for 2,000 crawls. Their profile is flat: the clients' 1,000 status calls a second and etcd's applying are a sixth each, and raft's messages and log a fifth.

## What we changed
- **Fewer exchanges** (406cb35†). A borrower without news calls twice a second, not four times. While its holder has visits to spare, it gathers news for a 32nd of a request's duration.
  The price is that a recall reaches it up to 250 ms later. A loan ends as soon as before.
- **No timer for a pause that has passed anyway.** Four loops slept for their least gap, and then waited for work. They now wait first, which spares a dozen wake-ups a second.
- **Workers leave the leader.** We had [rejected that](18-scale.md#a-thousand-workers-on-one-machine), since after an election they might move to the coordinator that has just died. Now a worker
  sends an extra renewal elsewhere, and moves only if that is answered. Batches of commits are 50 ms apart, not 25.
- **Another coordinator collects garbage.** The leader asks the others in turn, and makes the pass itself only if none does. Deleting never needed a fence.

Side by side at a tenth of the size, the workers' CPU for a page fell from 1.84 to 1.56 ms. Shares with and without the change to exchanges, side by side, as the worst in five minutes:
`narrow` 99.7% and 99.8%, `shared-and-giant` 96.4% and 96.4%, `tarpits` 96.6% and 96.3%. In `real-target --scale 0.02` the giants' worst 30 s fell from 93.9% to 93.3%, for 6% less CPU.
`fairness` had 95.9%, beside 95.7% without any of these changes. Before that it failed with 84% and 87% when it shared five cores with seven other clusters. A first set of all eight runs
failed too, as every cluster stood still for the same 40 s. We suspect the machine's disk, and kept no logs.

## What did not pay
**Processing pages in batches** (f9a75e1†, removed in 16b4243†). After other work has emptied the processor's cache, a standard page takes 529 µs and not 262, since the compressor's table has 512 KiB.
So an idle worker let up to 16 responses wait for up to 400 ms, where their links were not needed yet. We expected 12%. Side by side it saved 3%, 3% and -1% on small workers, and nothing on a large one.
The compressor's part of the profile did fall. We did not find where the gain went.

**Other levels of compression**, side by side, as the workers' CPU for a page against level 3:

| | small workers | a large one | `cost` |
|---|---|---|---|
| level 4, whose tables are half as large | -4%, -5%, -8% | +2% | +9% |
| level 5 | +6% | | +17% |

Level 1 takes 327 µs with a cold cache, but its archives are 3% larger. On the ordinary day that is 30 TB a year, to save about one core. We kept level 3.

## What we left
- **Reports once a second** would spare the leader a third of its calls. They would also double the delay in the loop that keeps shares, which matter more.
- **A ledger write for each crawl each second** is about a fifth of the coordinators' CPU, or 3% of the whole. Longer intervals [lengthen small crawls after a crash](01-one-pack-one-commit.md#how-often-to-commit).
- **Bytes that are stored three times** are in the last row of the profile. Without the second copy the store [holds twice as much garbage](02-packs-and-sealing.md#a-later-fix-repacking-slow-crawls).
- **The leader** took [2.3 to 2.7 cores at the design target](runs/design-target.md), and its followers about half of that. That web has crowded addresses and third parties, so the gate, which only the leader can run, now has much to do.

## The stall every 15 s
We [had seen](31-slots-as-a-mean.md) barriers stall for 50 to 100 ms with that period, and could not make it happen again. With 2,000 crawls on 40 workers we timed every write to the ledger for a minute, and what else has that period.
Writes took 15 ms at p99 during etcd's compaction, 12 ms during the witness's snapshot, and 15 ms otherwise, and none took over 26. Start at p99 was 39 and 62 ms in two runs. That store was nearly idle, so we
suspect deletes on a busy disk that the ledger shares with it. The four rounds of raft in a start remain.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
