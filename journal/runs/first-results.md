# Results

Each aim, against what was measured. `lab` is `go run ./lab/cmd/lab`. **A figure is from a single run** unless several are
listed. The version is the commit that ran; "in" a commit means that the journal recorded it there, and the run was shortly before.
The journal's pages have the whole commands, the machines, and the worse runs. [The promises and their evidence](../../lab/reports/promises-and-evidence.md) has the independent check.

## Under load, on one machine
32 cores with nothing else to do, a folder store in memory, and giants in every slot that others leave. Each workload ran twice at 27698ff, with
`--seed 9201` and `9202`. All four audits were clean. They judged every request and answer, and a tenth of the archives. Where there are two aims,
the second is the design target's.

| | aim | the ordinary day | the design target, at one machine's page rate |
|---|---|---|---|
| command | | `lab run ordinary-day --set watch.sample=0.1` | `lab run thousand` |
| workers, crawls, new ones a minute | | 300, 2,000, 300 | 1,000, 10,000, 3,000 |
| measured for | | 10 minutes | 310 s; 250 workers lost after about 210 |
| saved pages a second, over the whole run | 5,000; what it can carry | 5,073; 5,403 | 4,821; 4,925 |
| the machine was busy | | 35% to 40% | 86% to 88%, until the loss |
| usable slots busy | 95% | 98.8%; 98.9% | 98.7%; 98.7% |
| start p50, ms | | 11; 12 | 87; 74 |
| start p99, ms | 250; 2,000 | 170; 156 | 529; 451 |
| slowest start, ms | | 301; 384 | 1,330; 3,030 |
| stretch p99 | 1.1 | 0.99; 0.99 | 0.95; 0.92 |
| the same on shared hosts | reported apart | 2.48; 2.56 | 6.26; 7.27 |
| worst share in 5 minutes | 95%; 90% | 95.6%; 97.1% | 92.1%; 92.0% |
| worst part of its turns at a shared host | not judged here | 80.8%; 88.7% | **10.1%**; none to measure |
| status p99, ms | 100 | 23; 23 | **missed:** 211; 145 |
| list p99, ms | 100 | 25; 24 | 93; 50 |
| busiest coordinator, cores | 2 | 0.95; 0.93 | 1.68; 1.82 |
| peak memory of a worker, MiB | | 178; 186 | 177; 162 |
| peak memory of a coordinator, MiB | | 629; 630 | 1,468; 1,476 |
| pages per CPU-second | | 455; 475 | 216; 223 |
| recovery p50, s | | | 9.6; 9.7 |
| recovery p99, s | | | 19.2; 20.4 |

Those recoveries say little: to fit one machine, the crawls of `thousand` rest for 4 to 8 s and its giants' sites answer in 12 to 20 s.
`rack`, below, measures recovery. Turns are measured only for a crawl that was due twenty of them, and few crawls here are: the 10.1% is that of the
only one in its run, and we have not looked into it.

An earlier run of `thousand`, at 8181679 and with another seed, had a status p99 of 296 ms and a stretch of 26 on shared hosts, where plain queueing would give 2.6.
That was probably the round trip for each turn at the most popular host; [turns now grow when messages are slow](../12-turns-at-a-shared-host.md).
It did better in other things: a worst share of 93.6%, a median start of 54 ms and a slowest of 1,150, a leader of 1.57 cores, and workers of 132 MiB.

### Where the slowest starts spend their time
| the slowest hundredth, medians | until the submission is answered | from then until the request |
|---|---|---|
| the ordinary day | 5; 5 ms | 183; 179 ms |
| the design target | 491; 366 ms | 152; 134 ms |

On the ordinary day the time goes at the worker. That fits its rule for slots that slow giants hold: a new crawl waits 100 ms before
one is taken by force, and 190 ms if no giant there is over its share. At the design target it goes at the coordinators, and
status calls are slow with it. They had cores to spare on average, on a machine that, at 8181679, had 80 to 270 threads waiting to run. A benchmark
later showed that [the leader needs free cores while it collects its heap](../18-scale.md#the-leaders-slow-moments).

### From 10 to 1,000 workers
![Throughput](results/throughput.svg)
![Waits](results/waits.svg)

`lab run scaling --scale 1`, 10, 30 and 100 had a quiet machine. So had `thousand` at 1,000 workers, which is the earlier run. Its three smaller runs shared
16 cores with each other and with other work, and were short, so their tails are pessimistic and their rates include the ramp:

    lab run thousand --scale 0.3 --set warmup=60s --set duration=115s --set groups.steady.until=30s \
        --set 'faults=[]' --set judge.share_5m=0

[plot.py](results/plot.py) draws them from [scaling.csv](results/scaling.csv). A page costs less at 1,000 workers than at 10, since
the coordinators' fixed cost is shared. Workers alone keep 86% of their pages per CPU-second in `scaling`, and 85% in `thousand`; the aim is 80%.

### With dashboards open and exports running
`lab run bench --seed N`, beside the same with `--set watch.dashboards=50 --set watch.exports=4`. Seeds 1 to 3, at d463057, on
eight cores each of a busy machine. All six audits were clean. The lab makes the calls that the dashboard's pages make.

| | without | with |
|---|---|---|
| start p99, ms | 44; 131; 94 | 42; 82; 97 |
| stretch p99 | 0.88; 0.88; 0.88 | 0.88; 0.87; 0.88 |
| slowest recovery, s | 3.91; 3.70; 3.85 | 3.79; 3.85; 3.98 |
| worst share in 30 s, % | 97.0; 94.5; 96.5 | 96.0; 96.8; 94.3 |
| status p99, ms | 22; 24; 25 | 24; 27; 26 |
| the workers' CPU-seconds | 98; 131; 141 | 96; 131; 133 |
| pages per CPU-second | 1,008; 1,308; 1,296 | **618; 726; 763** |

Crawls do not notice. The cost does rise, as the coordinators read whole archives for reports and exports: 1 to 1.5 cores more.

### What the later fixes cost
da60950 and a later version ran alternately, each with its own lab and a store in memory, on a machine of 32 cores that ran nothing else. Between them lie
[a ledger write before a host's first grant](../11-politeness-across-crawls.md#a-later-fix-a-new-gate-grants-at-once-the-hosts-that-nobody-was-using) and changes to the gate and the planner. Each pair had a new seed.

    short='--set watch.sample=0.02 --set judge.share_5m=0'
    lab run ordinary-day --seed 9301 $short --set duration=150s --set drain=20s                 # to 9303
    lab run thousand --seed 9321 $short --set duration=180s --set drain=40s --set 'faults=[]'   # to 9323
    lab run bench --seed 9311                                                                   # to 9313
    lab run cost --seed 9311                                                                    # to 9319, then 9331 to 9336

| | 300 workers: da60950 | 16ad533 | 1,000 workers: da60950 | f7b401c | `bench`: da60950 | f7b401c |
|---|---|---|---|---|---|---|
| start p50, ms | 11; 9; 10 | 14; 11; 13 | 69; 93; 81 | 106; 79; 89 | 10; 10; 9 | 11; 12; 11 |
| start p99, ms | 147; 193; 200 | 178; 212; 205 | 374; 567; 349 | 575; 372; 380 | 32; 47; 60 | 47; 48; 61 |
| stretch p99 | cut off | cut off | 0.90; 0.90; 0.90 | 0.91; 0.89; 0.90 | 0.84; 0.84; 0.87 | 0.84; 0.84; 0.87 |
| worst share in 30 s, % | | | | | 97.3; 96.6; 96.0 | 97.3; 97.5; 97.4 |
| usable slots busy, % | 98.7; 98.6; 98.6 | 98.7; 98.7; 98.7 | 99.0; 99.0; 99.0 | 99.0; 99.0; 99.0 | 99.4; 99.1; 99.4 | 99.3; 99.1; 99.3 |
| status p99, ms | 24; 23; 23 | 24; 23; 24 | **119**; **163**; 85 | **174**; **109**; **135** | 22; 23; 22 | 23; 23; 22 |
| pages a second | 5,078; 5,250; 5,427 | 5,361; 5,283; 5,480 | 4,855; 4,746; 4,716 | 4,906; 4,768; 4,728 | 2,799; 3,066; 2,754 | 2,784; 3,070; 2,735 |
| pages per CPU-second | 411; 509; 517 | 485; 530; 509 | 196; 198; 200 | 200; 196; 195 | 1,228; 1,258; 1,291 | 1,223; 1,216; 1,307 |
| busiest coordinator, cores | 0.95; 0.87; 0.88 | 0.93; 0.88; 0.93 | **2.03**; **2.01**; 2.00 | **2.06**; **2.06**; **2.04** | 0.19; 0.21; 0.19 | 0.20; 0.22; 0.19 |

With up to 300 workers the median start is 1 to 3 ms later, and the p99 up to 31 ms. With 1,000, the runs differ by more than the versions do, but for 2% more
of the leader's CPU. There both versions **miss** the aim for status calls, and the leader is at or just over its two cores. That is an average over a run, and these runs lose no rack.

The six ordinary days **failed** "finishes": the short drain cut off 7, 5 and 7 crawls, under either version. All other checks and runs passed, but these are too short to judge
shares in 5 minutes. In the very first run the machine's cores waited 420 s for their host, against at most 140 s in any other.

| `cost`, in the order of the seeds | pages per CPU-second | median | pages a second, median | start p50, ms |
|---|---|---|---|---|
| da60950 | 2,724; 2,665; 2,798; 2,632; 2,835; 2,219; 2,434; 2,686; 2,529 | 2,665 | 9,270 | 5 to 7 |
| f7b401c | 2,386; 2,654; 2,688; 2,262; 2,559; 2,752; 2,253; 2,491; 2,519 | 2,519 | 9,167 | 15 to 17 |
| da60950, from seed 9331 | 2,104; 2,684; 2,734; 2,889; 2,674; 2,447 | 2,679 | 9,775 | 5 to 8 |
| e67d5b3 | 2,377; 2,623; 2,526; 2,556; 2,472; 2,532 | 2,529 | 9,200 | 15 to 20 |

At full speed the later versions saved **fewer** pages per CPU-second in twelve pairs of the fifteen, and 5% to 6% fewer by the medians, though one version's runs differ by more.
The later version ran first with the seeds 9314 to 9319. We have not found the cause.

## Every other aim
### The main job
| aim | measured | command | version |
|---|---|---|---|
| A real site is archived as Wget sees it | a test | `go test ./lab/e2e -run RealSite` | |
| Nothing lost or doubled while nodes fail, on a folder and on Ceph | tests | `go test ./lab/e2e -run NothingIsLost` | |
| The audit catches three planted bugs | a test | `go test ./lab/e2e -run Planted` | |
| [The baseline](../17-the-cost-of-a-page.md#against-the-first-working-version), three runs each, alternately | start p99 43 to 116 ms, then 39 to 92; worst share 87.7% to 95.8%, then 95.4% to 97.4%; 647 to 754 pages per CPU-second, then 1,049 to 1,133. **Worse:** status p99, 7 to 16 ms, then 22 to 23; a coordinator's memory, 70 MiB, then 105 | `lab run bench` | f51a815, 5abaee1 |
| The same at full speed | 2,045 to 2,311 pages per CPU-second, then 2,268 to 2,600; 6,667 to 7,022 pages a second, then 8,275 to 9,511. With the store in memory, one pair of three went the other way | `lab run cost` | f51a815, 5abaee1 |

### [Fair shares](../10-the-strict-cap-on-slots.md#second-design-keep-a-slot-by-forecast)
| aim | measured | command | version |
|---|---|---|---|
| 95% of a share in 5 minutes | 96.4%, 96.6% | `lab run fairness` | in f76a4c6 |
| 90% in 30 seconds | 93.3%; among tarpits 92.8% to 94.2% in four runs | the same, and `tarpits` | after a312253 |
| 95% in 5 minutes, [on workers of four slots](../10-the-strict-cap-on-slots.md#three-misses-on-small-workers-and-after-a-change-of-weight) | 95.1% to 95.4%; **missed** with 93.9%, and with 91.2%, 91.7% | `lab run kept-slots`; `no-room` for 315 s; `shared-and-giant` | in c5451d1 |
| 95% of slots busy | 99.4%; **missed** on workers of four slots, with 92% to 98% | `lab run start`, `four-slots`, `no-room` | in c5451d1 |
| Start p99 250 ms, stretch p99 1.1 | 186 ms, 0.89 | `lab run start` | in 890f2d5 |
| 300 crawls in a second: start p99 2 s | 264 ms | the same | in 890f2d5 |
| Fifty crawls of one host: no breach, turns by weight | no breach; the worst, at another host with mixed limits, got 90.7% of its turns. With `--seed 2`, 88.6%, once [a flaw of the audit](../12-turns-at-a-shared-host.md) was mended | `lab run shared-host` | after 9e5cbf0 |
| Round robin fails the check | it gets 0.8% of a share, in simulation | `go test ./internal/share -run Simpler` | b913b00 |
| [The simulated design target](../10-the-strict-cap-on-slots.md#why-six-crawls-in-ten-thousand-missed-their-shares) | none of 10,000 crawls under 90%; the aim of 95% **missed** by twelve, the worst with 90.3% | `FAIRSHARE_SCALE=1000 go test ./internal/share -timeout 1h -run DesignTarget` | c386fa6 |
| The same, later | the aim of 95% **missed** by one, with 94.6%; that of 90% in 30 seconds **missed** by eleven, the worst with 86.9% | the same | 6d55a68 |

### Bulkheads
| aim | measured | command | version |
|---|---|---|---|
| [80 M URLs](../15-the-frontier.md#on-real-processes) within an hour, on one core and 512 MiB | [48 minutes](../02-packs-and-sealing.md#the-price-the-store-needed-twice-the-room-that-we-planned) with a tenth of the links new, at 24,000 to 34,000 a second, in 353 MiB and a store of 20 GB; the giant's own share **missed**, with 78%. Later, 90 M in ten minutes with half of them new | `lab run giant-frontier` | dea0f49; in eb9a23b |
| The same for [the frontier alone](../15-the-frontier.md), a tenth new | 37 minutes; 307 MB resident; 119 B stored and 911 B uploaded for a URL | `go test ./internal/frontier -bench Grow` | 0297af5 |
| 20 M on one host | through fetches, 11 minutes at 30,000 a second, in 165 MiB; the audit was clean | `lab run giant-frontier`, with the settings in its first comment and `--set duration=8m --set 'faults=[]'` | dea0f49 |
| Its neighbours' start and stretch within 10% | stretch 0.97 against 0.96, shares 98.9%; start p99 **missed:** 51 ms against 35 | `lab run giant-frontier` | in eb9a23b |
| It resumes within 1 s and 5 MB | 10 ms and 1.1 MB at 1 M URLs; 16 ms and 0.4 MB at 86 M; no URL lost | the same | in eb9a23b |
| [A small crawl](../01-one-pack-one-commit.md#a-log-in-four-pieces) resumes in 4 requests, and holds 200 KB | at most 4; 61 KB | `go test ./internal/partition -run SmallCrawlResumes` | |
| [Hostile sites](../13-hostile-sites.md): no death, memory holds | held, down to the least that a worker accepts: 123 MiB of 148, and 119 of 128 with 24 slots | `lab run hostile`, `siege` | 6090569 |
| [Their neighbours keep their shares](../13-hostile-sites.md#measuring-where-the-neighbours-time-went) | 94% to 96% over three runs; in the siege 91% to 93% over four. **Missed** in the siege at the least memory: 76% to 87% | the same | 6090569 |
| [Collection](../03-garbage-and-retention.md) without grace removes nothing needed | held over 1,166 downloads | `lab run garbage` | in 65703bb |
| [20,000 crawls](../03-garbage-and-retention.md#ended-crawls): flat, and a store of 1.1 times the archives | 1.02 times. Flat but for idempotency keys, which stay a day. Since then also but for [retired crawls](../03-garbage-and-retention.md#a-later-fix-lists-without-the-store), up to a bound | `lab run soak` | in 45bd94e |

### Faults
| aim | measured | command | version |
|---|---|---|---|
| [A rack of 500 crawls](../18-scale.md): recovery p99 6 s, and 1.3 times one worker's | 4.37 s, 1.12 times; **missed** on a swamped machine, with 8.12 s | `lab run rack --set duration=110s` | in 8181679 |
| The same at 1,500 store requests a second | 4.76 s, 1.04 times; 4,556 reads of 264 MB | and `--set store.per_second=1500` | in 8181679 |
| Against eager downloads | no slower here: 4.39 and 4.77 s | the same | f622b13 |
| Where the slowest recoveries spend their time | 3.27 s until the request, nearly all the lease; 1.89 s at the site; 0.22 s to commit | the same | in 8181679 |
| [1,000 seeds](../22-how-we-test.md#seeded-faults-on-whole-clusters) pass, and catch planted bugs | 1,750 runs passed; 20 bugs caught, one only at the second trial | `FAIRSHARE_SEEDS=1000 go test ./internal/faulttest` | 6cb39d6 |

### Cost and speed
| aim | measured | command | version |
|---|---|---|---|
| [10 times Heritrix, twice Wget](../17-the-cost-of-a-page.md) | 2,372 to 2,866 pages per CPU-second: 20 and 3.6 times, by medians of three | `lab/peers/peers.py` | 52267bb |
| Archives at most 15% over gzip's | 3.9%; 8.4% on real HTML | the same | 52267bb |
| HTTPS; real HTML; Ceph | 2,614; 782; 1,824 pages per CPU-second, medians of three | `lab run cost`, `real-html` | 52267bb |
| [One giant](../16-lending-against-splitting.md) saves 10,000 pages a second | 13,639 over 70 s, falling to 10,400 | `lab run one-giant --set duration=70s` | in eb9a23b |
| Status and list p99 of 100 ms at 10,000 crawls | 77 and 29 ms without giants; **missed** with them, above | `lab run scaling --scale 100` | ebbdf28 |

### Outputs
| aim | measured | command |
|---|---|---|
| The dashboard works in Chromium | a test | `go test ./internal/dashboard` |
| Other people's tools accept the output; Schemathesis finds no server error | tests | `go test ./internal/export/interop` |

## On separate VMs
The VMs had eight cores each, of which their hosts took up to three at times. Their network ran through tunnels on those
cores, and their processors differed. [The journal](../18-scale.md#fifty-thousand-pages-a-second-on-separate-vms) has the commands, and two earlier runs that collapsed.

### The design target
1,000 workers, 10,000 crawls and 3,000 new ones a minute, on Ceph **with one copy**, as the disks had room for no more. The 250
workers of one rack lose power. Every request and answer was judged, and a hundredth of the archives. The code changed between the runs.

![Saved pages a second](results/design-target.svg)

| | aim | seed 24 | seed 25 | seed 26 |
|---|---|---|---|---|
| version; VMs | | 57f7311; 26 | 7cc542d; 26 | 0dd0886; 32 |
| the rack is lost after | 6 minutes | 295 s | 375 s | 375 s |
| pages a second until then; afterwards | 50,000 | 52,300; 41,500 | 51,700; 40,500 | **54,200**; 42,500 |
| pages lost or doubled, counts that fell | none | none | none | none |
| start p99 | 2 s | 646 ms | 804 ms | 457 ms |
| stretch p99; on shared hosts | | 1.17; unfinished | 1.36; 37 | 1.12; 80 |
| recovery p50, p99, by polls 5 s apart | | 3.8, 10.3 s | 3.8, 10.2 s | 3.9, 10.2 s |
| crawls under 90% of their share, of 9,700 | none | **179** | **1,273** | **1**, at the favourite host, with 49% |
| requests too soon, of over 25 million | none | **1** | **4** | none |
| status and list p99 | 100 ms | 65, **1,260** ms | **281**, **2,720** ms | **102**, **102** ms |
| the leader, cores | 2 | 1.6 (early on) | 1.4 | **2.01** |
| the audit | clean | **failed** | **failed** | **failed**, on that one share |

In the last run a page cost 1.6 ms of CPU, with Ceph: 614 pages per CPU-second. Its slowest hundredth of starts spent 167 ms until the
submission was answered and 364 ms from then on, by medians. Its slowest recovery asked the site after 4.2 s and had the answer after
5.1 s; the commit, and the wait for the next poll, took the rest.

### The ordinary day
Ceph with three copies, and eleven VMs for each run, at e630465. A tenth of the archives was checked. A third run's record was lost to a full disk.

| | aim | seed 32 | seed 33 |
|---|---|---|---|
| saved pages a second | 5,000 | 5,005 | 4,745 |
| start p99 | 250 ms | 213 ms | **missed:** 426 ms |
| stretch p99 | 1.1 | 1.00 | 0.99 |
| worst share in 5 minutes | 95% | 96.2% | 97.2% |
| usable slots busy | 95% | 98.5% | 98.5% |
| status and list p99 | 100 ms | 52, 86 ms | **missed:** 149, 150 ms |
| busiest coordinator, cores | 2 | 0.99 | 1.20 |
| the audit | clean | clean | clean |

### Faults
| aim | measured | command | version |
|---|---|---|---|
| A rack with the leader and a store host (`git show a22cef2:lab/reports/05-separate-vms.md`): recovery p99 15 s | with 300 workers 11.5, 13.0, 13.2 and 13.7 s. With 16, 11.2 s, and once **missed:** 34 s, after a Ceph host's clock had jumped | `lab load rack-on-machines`, `calm-then-storm` | 27698ff, 1d89f79 |
| [The same rack, after the last fix](failing-parts.md) | with 300 workers 13.3 and 12.3 s | `lab load rack-on-machines` | e67d5b3 |
| Scripted and random faults (`git show a22cef2:lab/reports/05-separate-vms.md`), for 11 to 23 minutes | nothing lost or doubled, no count fell. Two audits passed, and one **failed** on four short rests | `lab load calm-then-storm` | 27698ff, 1d89f79 |
| Power, partitions, old disks, clocks (`git show a22cef2:lab/reports/01-first-check.md`), then ten minutes at random | nothing lost or doubled, no count fell. Two audits **failed** on requests that came late or too soon. After the fixes, a third (`git show a22cef2:lab/reports/02-second-check.md`) passed | `lab load machines` | 5a6510d, ebb68e2, 3e4f8ab |

## At ten times the design target
On paper: 10,000 workers, 100,000 crawls, 30,000 new ones a minute and 500,000 pages a second. In the order in which we expect things to break:

1. **The ledger's writes.** Every member applies every write, so more coordinators do not help. Renewals alone become 20,000 a second.
   Rounds are at most 5 s, so commits become 20,000 a second too, against 5,000 now. Applying was 11% of a leader of about 1.3 cores;
   four times the commits and ten times the renewals come near the one core that etcd applies on. Late renewals then cost leases.
2. **The leader.** All reports, gate calls and plans pass through one process: 20 cores if it grows in proportion, and it is held to eight. A
   plan was 6% of its profile, or 40 ms of every 500, on one thread. Ten times that nearly fills the interval. Its memory would be 15 GiB, and a
   new leader charters no host until it has heard from all 10,000 workers.
3. **Sealing's reads.** It reads each giant's section of each pack by itself, and [each minute of a slow crawl](../02-packs-and-sealing.md#a-later-fix-repacking-slow-crawls): about 10,000 a second, beside
   3.5 GB a second written twice. Losing a quarter of the workers adds 225,000 reads in ten seconds.
   The leader alone would have to delete 8,000 packs a second, and [it barely keeps up](../18-scale.md#fifty-thousand-pages-a-second-on-separate-vms) with 800.
4. **Idempotency keys.** The 500,000 that are kept would last 17 minutes, not a day.

A single crawl stays at about 12,000 pages a second, whatever the cluster's size. Nothing in a worker grows with the cluster.

The first two have one remedy: divide crawls and workers among ten cells, each with its ledger and leader. Shares would then be exact
within a cell only, and the gate would have to be divided by host instead, since politeness must hold across cells.
