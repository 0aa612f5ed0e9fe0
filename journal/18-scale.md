# 18. A lost rack, a thousand workers, and fifty thousand pages a second

The design target is 10,000 crawls on 1,000 workers, saving 50,000 pages a second. This file tells what broke on the way there, and what we decided each time: frontiers are read lazily,
background work gives way to recovery, and the leader may use eight cores.

## Losing a rack: 500 crawls resume at once
The target: recovery p99 of at most 6 s, and at most 1.3 times that of losing one worker.

    go run ./lab/cmd/lab run rack --set duration=110s [--set store.per_second=1500]

2,000 crawls save 5,000 pages a second on 300 worker processes, on one machine of 32 cores. At 50 s one worker is
killed, and at 90 s a rack of 74 or 75, with their disks. The giants that go with it have 1.6 to 3.5 million URLs, nearly
all in the store. The lab's meter stands before a folder, and counts or queues requests. Slots are not short.

| one run each; the audit was clean in all | one worker, worst of 4 | rack p50 | p99 | worst | ratio | reads in 10 s | busiest second |
|---|---|---|---|---|---|---|---|
| no limit | 3.90 s | 4.08 | **4.37** | 5.38 | 1.12 | 4,525 of 104 MB | 2,770 |
| 1,500 requests a second; shared machine, load 52 | 4.58 | 4.45 | **4.76** | 6.15 | 1.04 | 4,556 of 264 MB | 2,153 |
| no limit; shared machine, load 200 | 4.46 | 5.58 | **8.12** | 8.22 | 1.82 | 4,756 of 351 MB | 1,930 |
| eager, no limit | 5.44 | 3.86 | 4.39 | 5.25 | 0.81 | 2,090 of 282 MB | 2,251 |
| eager, 1,500 a second | 4.88 | 4.33 | 4.77 | 6.67 | 0.98 | 2,212 of 241 MB | 2,135 |

The target is met unless the machine is swamped. The ratio is rough: one worker holds four crawls, one of them a giant. In any
10 s before a fault there are about 350 reads, and 3,900 writes of 750 to 900 MB; writes do not rise. In the first two rows,
new crawls meanwhile started within 0.79 and 0.92 s. Crawls elsewhere kept their pace (median 1.00, first percentile 0.91,
least 0.88 and 0.78), and the giants at least 95.7% and 91.7% of their shares in any 30 s. Before Ceph, at `--scale 0.2`
with the limit scaled too and a load of 50, p99 was 4.52 s and the worst 6.40 s.

### Where the time goes
The slowest are giants, because their sites take 1 to 2 s to answer. Without a limit: 3.27 s until the request, nearly
all of it the lease; 1.89 s at the site; 0.22 s to commit and be polled. Reading the state took 18 to 69 ms and 0.2 MB.
Under the limit it takes 1.5 s: 500 logs are some 1,500 reads, giants are placed last, and then make several reads in a row.

### Options: read a frontier lazily, or download it first
Commit f622b13 downloads all of a frontier's objects before it resumes; the next commit removes it. I expected it to be
much slower, and **its times are the same**. A giant read 53 to 104 MB before its first request, not 0.2 to 0.6 MB, but from
memory over loopback that takes 0.1 to 0.3 s. It even makes half as many requests, since a lazy giant fills its window with
about a thousand small reads. We keep lazy reading because the eager cost grows, at about 34 bytes a URL: 2.7 GB at 80 million,
or 22 s of a gigabit link. That is arithmetic; the meter does not limit bytes.

### Sealing was what swamped the store
With 300 more crawls that end just before the rack goes (`--scale 0.15 --set groups.ending.count=300`, limited, load 20 to 33):

| | the store's queue before the fault | rack p50 | worst of about 70 |
|---|---|---|---|
| sealing as it was | 3.69 s | 8.86 s | two giants had not recovered when the run ended, 20 s later |
| it stops for 6 s when the holders of 50 crawls fall silent | 3.69 s | 6.75 s | 19.06 s |
| each node halves its background calls when one has queued | 0.41 s | 4.86 s | 8.93 s |
| both, as now | 0.35 s | 4.23 s | 5.84 s |

I built the pause first, and thought it enough. But the queue was there before the fault, and came back while giants were
still reading. Both are in `store.Yielding`, and apply to garbage collection too. Warming has a budget of its own.

### Limits
- That last table was not repeated at full size, and the rack falls before the collector has anything to delete.
- Late renewals on a swamped machine set the pause off falsely (1 to 5 times a run). That delays sealing, and a real loss
  within the next 12 s gets no pause of its own.
- Some crawls elsewhere wait once, for a second, about 6 s after the loss. It fits a resumed giant's borrowers filling
  every slot of their worker at once, but that was not confirmed.

## A thousand workers on one machine
`go run ./lab/cmd/lab run scaling --scale 100`: 1,000 workers, 10,000 crawls that are each polled every
5 s, 3,000 new ones a minute, and 9,200 pages a second. The machine had 32 cores and nothing else to do; the
store was a folder in memory. One run for each row, with a `duration` of 80 s for the first two and 70 s after.

| | coordinators, cores | start p99 | status p99 | pages per CPU-second | audit |
|---|---|---|---|---|---|
| at first (89d858d) | 3.13, 2.67, 2.45 | 69 s | 2.96 s | 276 | failed: politeness |
| fewer [wake-ups](17-the-cost-of-a-page.md#a-lightly-loaded-node-spends-its-cpu-on-waking-up); workers yield (f1ec08f) | 2.97, 1.71, 1.69 | 153 ms | 57 ms | 364 | passed |
| [commit intervals](01-one-pack-one-commit.md#how-often-to-commit) of 2 s; `GOGC` 300 | 2.14, 1.22, 1.22 | 38 ms | 26 ms | 381 | passed |
| and coordinators on four cores (ebbdf28) | 1.85, 1.15, 1.13 | 163 ms | 77 ms | 358 | passed |

- **Workers yield.** The kernel divides a busy machine among threads, so the coordinators queued behind a
  thousand workers that were waiting for them. `up` runs workers under `nice` when they outnumber the cores.
- **Garbage collection** was 15% of the leader. Collecting less often raised its peak memory from 660 MiB to 1 GiB.
- **Four cores** keep the leader under two, as idle ones spin. The tails were worse in that run, although
  the machine's host also held it up seven times as long. It is [now eight](#the-leaders-slow-moments).

The series, at ebbdf28 (10 and 100 ran side by side):

| workers | pages a second | busiest coordinator | start p99 | status p99 | list p99 | pages per CPU-second |
|---|---|---|---|---|---|---|
| 10 | 88 | 0.11 | 8 ms | 17 ms | 22 ms | 194 |
| 100 | 890 | 0.41 | 9 ms | 22 ms | 23 ms | 322 |
| 300 | 2,800 | 0.91 | 13 ms | 23 ms | 24 ms | 330 |
| 1,000 | 9,100 | 1.85 | 163 ms | 77 ms | 29 ms | 358 |

The cost of a page falls with size because the coordinators' fixed cost is shared. Workers alone saved 532
pages per CPU-second at 10, and 455 at 1,000 (86%).

Before the last two steps the leader's profile was 37% gRPC, 18% etcd's applying and 2% the planner. Next
would be to keep workers' renewals, watches and commits away from the leader. It was not built: moving
them after an election would send some to the coordinator that has just died.

### With giants
`lab run thousand` has giants in every spare slot, and loses a quarter of its workers. Each worker now dials from a loopback address
of its own, and the sites are 33 processes, since one may have only 20,000 descriptors. At 8181679 it passed the audit, at 4,860 pages
a second and with the leader at 1.57 cores, so renewals stay where they are. [The results](runs/first-results.md) have the figures and the misses.

### What failed
- **Giants on one machine.** `design-target`, cut down to ten slots a worker, collapsed with 69% of the
  machine in the kernel, and crawls lost URLs. Its 200,000 hosts lie behind one address, for which a machine has 28,000 ports.
  With 30 workers and 800 ports (`unshare -n`, and a narrow `ip_local_port_range`) the loss came back:
  a worker's lack of ports counted as a try, so crawls finished without their seeds. Such a URL now waits,
  and keeps its tries: nothing is lost, but small crawls still starve while giants hold the ports. That ended with the change above.
- **Starved machines.** With 500 and 1,000 workers on 16 cores that others were using too, the audit found
  requests up to 4 s after a cancel, and up to six rests that were too short. The sites were starved as well, so
  we did not know whose those were. [We can cause both](08-cancel-suspend-and-patch.md).

## The leader's slow moments
In `lab run thousand`, status calls took 296 ms at p99 and the slowest starts spent 585 ms in a coordinator, although the leader
used only 1.57 cores. We suspected the mirror's lock, the gate's, etcd's compaction, and whatever grows with the page rate.

    go test ./internal/coordinator -run xxx -bench DesignTarget -benchtime 1x -v     # GOMAXPROCS and GOGC reach the coordinators

The benchmark now has what it lacked (d6bcc1a): a connection for each worker, 2,000 status calls a second with tenants' tokens, giants
with loans and 200,000 hosts, sealing jobs, and logs for the collector. Its leader is like the real one, with 1.5 cores and a heap of 1.2 GB.
The ledger and the store were in memory. Other work kept the machine's load at 75 to 750, so the benchmark ran at a raised priority,
and **only rows that are side by side should be compared**.

- **Slow calls came in bunches, nearly all while Go collected the leader's heap**: for 0.2 to 0.4 s, every 8 s. An execution trace
  showed goroutines waiting for a processor, and none for 30 ms on the mirror's lock or the gate's. Marking takes one core, and the
  goroutines of 1,000 connections lose about another to assisting it. Every coordinator's reads pass through the leader's raft, so all feel it.
- **The collector of packs read all logs at once**, for more than a second with logs of ten minutes. It allocated so fast that two more collections
  followed within 3 s, and calls took up to 322 ms. It now reads 1,000 logs a second (0c307b2). That ended those
  collections, and the slowest call took 200 ms; at this age of logs it did nothing for the p99.
- **Nothing in the workers' calls grows with pages.** In `lab run design-target --scale 0.02`, at 960 pages a second, the gate got 1 to 4 calls
  a second, which is what new crawls need. Loans never pass the leader, a head is bounded, and rounds bound the commits.

| each a run of a minute | busiest, cores | status p99, ms | start p99, ms |
|---|---|---|---|
| *All on eight CPUs, with the machine at its busiest* | | | |
| four cores for each coordinator | 1.55 | 81 | 203 |
| and logs read at a pace | 1.47 | 95 | 244 |
| and collections begun early, so as to need no assists | 1.45 | 66 | 215 |
| or `GOGC` 1200, for a heap of 4 GB | 1.40 | 72 | 152 |
| *All on eight CPUs, later, alternately* | | | |
| four cores | 1.46; 1.48 | 30; 29 | 66; 53 |
| **eight cores** | 1.58; 1.63 | 24; 28 | 34; 55 |
| *On twenty CPUs, alternately* | | | |
| four cores | 1.66; 1.59 | 24; 23 | 41; 24 |
| **eight cores** | 1.76; 1.66 | 23; 22 | 16; 15 |

We chose eight cores (c156de8), for a tenth of a core more. With CPUs to spare a collection then takes 80 ms, where it took 200. What matters more is that the
cores are really free: four gave 24 ms with CPUs to spare and 95 without. That is probably what `thousand` met, on a machine that was 87% busy.
It was not run again.

**Wrong guesses.** Beginning early did not end the assists. Go makes each goroutine that allocates pay for 64 KB of marking in advance, and we think that
thousands of them ask for more than there is. Collecting a quarter as often left each collection as bad, and tripled the memory.

Two things were left:
- The leader's profile is flat: about two fifths gRPC, for 3,900 calls a second, and 13% etcd's applying. The gate's hosts are a third of its live heap.
- On S3 the collector costs more than here. A read took 0.2 to 0.3 ms of CPU against a local Ceph, and 10,000 old crawls need up to 670 a second.
  By that estimate, and with the deletes, the leader comes close to two cores.

## Fifty thousand pages a second, on separate VMs
The design target had only run on one machine, at a tenth of its page rate. This is what it took on separate VMs with Ceph.
The last run kept 54,200 pages a second for six minutes and lost nothing with a quarter of its workers. **Its audit still failed**, on the share
of one crawl in 9,701. [The results](runs/first-results.md#on-separate-vms) have the three full runs side by side.

### The machines
A run at a tenth of the size said that we would need 170 cores, tunnels included, and Ceph a terabyte for three copies. We planned 110
small machines and could have 26, later 33, of eight cores and 24 GB of disk each. So most machines had Ceph, sites and workers together,
and Ceph kept **one copy**. No Ceph host was lost in these runs; other runs (`git show a22cef2:lab/reports/05-separate-vms.md`) do that.

The last run's list for [`lab/fleet.sh`](../lab/fleet.sh) had three `coordinator` machines, 24 with `ceph`, `sites 2` and 31 or 32
`workers`, and four with 62 or 63 `workers` in rack `d`. On each of them, and on one more:

    FLEET_FLAGS='--gc-grace 30s --seal-size 100MB' CEPH_COPIES=1 CEPH_GRACE=20 CEPH_BYTES=$((21<<30)) lab/fleet.sh fleet ADDRESS start

Then, on that one, with the power of rack `d` cut after 375 s and noted in `faults.txt`:

    lab/fleet.sh fleet ADDRESS load design-target --seed 26 --set drain=60s
    lab audit .cache/fleet/logs/run --faults faults.txt

Workers used 61 cores, Ceph 23, the sites and clients 13, the coordinators 4, and the tunnels 43. The VMs' hosts took another 18 for themselves.
The ordinary day had three copies, `--gc-grace 30s`, and three coordinator machines, eight Ceph hosts, six with 50 workers each and two with the sites.

### The bottleneck, as it moved
| run | what happened | cause | remedy |
|---|---|---|---|
| 14 VMs, 4630998 | 8,000 to 20,000 pages a second of 21,000; `SlowDown` | The bucket's index had 11 shards, and several lay on a starved disk with one queue. Every gateway waited for it | 8 shards for each host, and four queues for each disk |
| 26 VMs, c06ecda | 50,000 for two minutes, then none | A machine with a quarter of the sites filled its tunnel and dropped 1.9 million packets. Its Ceph disk missed heartbeats, and shut itself down with the only copy | Sites on all machines; Ceph's usual 20 s of patience |
| seed 24 | 52,300; Ceph filled after the crawling | **Ours:** the collector deleted about 190 objects a second, of 800 | Below |
| | one request overlapped another | **Ours:** a reset is sent once | Below |
| | lists took 1.3 s | **Ours:** they read retired crawls from the store | [Coordinators recall them](03-garbage-and-retention.md#a-later-fix-lists-without-the-store) |
| | 173 crawls never finished | The workload asked two minutes of one host in each minute | Smaller sites, checked independently (`git show a22cef2:lab/reports/04-one-machine.md`) |
| seed 25 | 1,273 shares under 90% | Machines 89% busy. Each request came 60 ms late on average, and 110 to 140 on the two worst | More machines, the worst left out, workers at the usual priority: 35 ms |
| seed 26 | one share of 49% | **Ours, and open:** turns at the favourite host | Below |

### The garbage collector fell behind
It listed a generation, deleted its garbage 64 objects at a time, and went on to the next. On an idle Ceph that gave 1,100 a second. On
a busy one it was five minutes behind after nine, and the store held 330 GiB for 170 of archives. It now sweeps six generations at once,
and may have a call open for every four workers, not ten. That gave 250 to 730 a second in seed 25, and 620 to 1,350 in seed 26, while a pass lasted. The store peaked at
279 GiB in seed 25, and was 191 three minutes later. Those runs also had a shorter grace and smaller files, so not all of that is the sweep's.

It is not free. In seed 25 everything that waited for the store was slower: lists, the status of retired crawls, and stretch, at 1.36 against 1.17.
Deleting in batches was not tried. Nor was giving the sweep to workers, as sealing is, which a larger cluster will need.

### A reset is sent only once
Five requests in 52 million came too soon. The four that we traced each overlapped an earlier request for the same URL, which the site had
answered in full although the worker must have given it up. A worker resets the connection of such a request, so that the system does not
deliver it later. But nothing repeats a reset that is lost, and those runs were losing packets.

**Our first remedy was wrong.** We lengthened the rest after an abort from 100 to 700 ms, to allow for TCP sending the news again, which for a
reset it never does. Now a request that the site has acknowledged ends with an ordinary close, which is repeated, and only one that it has not is
reset. The longer rest then makes sense, and stays. Seed 26 had no such request, but it also lost fewer packets, so that is weak evidence.

### What was left at the design target
- **A host that is nearly full overflows.** The favourite site of seed 26 was wanted by 255 crawls, for 86% of its time. Passing it from one
  crawl to the next took 156 ms on average, where the rest is 100. That makes over 100%, so its queue grew: stretch at shared hosts was 80
  at p99, and a crawl of weight 1 got ten requests of 42 ms in five minutes, half its share. [The causes were found later](12-turns-at-a-shared-host.md#a-nearly-full-host), and mostly mended.
- **The leader uses 2.01 cores**, and the other coordinators 1.05. Its profile is flat: serving calls 27%, applying 10%, the store 10%, the
  scheduler 10%, the API 7%, Go's collector 5%, the planner 3%. Next would be to keep workers' renewals and commits away from it.
- **A store that is slow for some makes the leader move crawls.** In the first run it took the partitions of workers that "cannot reach the store"
  776 times, and each move is more reads. Its rule looks for a minority that fails, and so mistakes full gateways for cut cables. Nothing was lost; what
  it cost was not measured. It did not happen in seed 24; we did not look in the others. [Mended since](07-leases.md#a-later-fix-a-swamped-store-is-not-a-broken-link).
- After the loss the rate is 42,500, as the giants have a quarter fewer slots. We did not try for 50,000 without them.

## A later fix: every upload to a folder waited for one lock
After the [new slicer](31-slots-as-a-mean.md) and the [witness](24-the-store-witnesses-the-ledger.md), one run of `thousand` had a start p99 of 16.6 s, and aborted 9% of its requests. We suspected the slicer, the gate's lookups and the tenants' limits.

    lab run thousand --seed 2101 --set 'groups.*.site.kb=2' --set 'faults=[]' --set duration=180s --set drain=20s --set judge.share_5m=0
    ps -eLo state,wchan:20 | sort | uniq -c     # while it runs

**The cause was `rename`.** The same program passed on one VM, and fell apart on the next. Timers around each step of a start blamed no step in particular, but the witness's uploads took 9 s, and in another run 62 s.
`ps` then showed 8,000 to 12,000 threads waiting in `renameat2`. The folder store moved each file from a temporary directory into place, and Linux takes one lock for the whole file system when a rename changes directories.
With hundreds of threads waiting for a core, that lock passes on only as fast as its next holder gets one. f72ae09 has the same queue, of up to 3,261 threads. It hurts more now, because answers wait for the witness, whose uploads stood in it.

Temporary files now lie in 32 directories, and are linked into place (58a5acc†). That takes only the lock of the directory that they go to. In the one run that we sampled afterwards, no queue showed.

These ran on VMs of 32 cores with nothing else to do. The load needs about 26 cores, so **what the VM's host takes decides much**. The rows of one seed from 2101 on ran in turn on one VM. Pages were of 2 KB.

| version | seed; run | cores lost to the host | start p50; p99 | worst share | aborted after the warm-up | pages a second |
|---|---|---|---|---|---|---|
| before | 1101; 400 s, no fault | 0.1 | 51 ms; 0.94 s | 97.4% | 36 | 5,609 |
| before, with fewer wake-ups | 1101; 190 s | 0.3 | 357 ms; 3.0 s | | 3,324 | |
| the same, with fewer barriers | 1101; 210 s | 3.2 | 314 ms; 6.9 s | | 437,156 | |
| f72ae09 | 2101; 180 s | 2.0 | 183 ms; 1.41 s | | 22,480 | 3,798 |
| **with links** | 2101; 180 s | 0.3 | 19 ms; 0.21 s | | 1 | 5,142 |
| f72ae09 | 2102; 400 s, a rack lost | 1.8 | 124 ms; 0.86 s | 13.0% | 51,688 | 4,260 |
| **with links** | 2102; 400 s, a rack lost | **6.5** | **95 s; 293 s** | **0%** | **2,923,792** | **1,824** |
| the same, on another VM | 2102; 400 s, a rack lost | 0.1 | 16 ms; 0.42 s | 94.2% | 35,412, with the rack's | 5,128 |

**One run collapsed**, and failed the audit on shares and on 143 crawls that had not finished. No page was lost or doubled. We ran the same program and seed once more, to tell the VM from the code, and that passed. The collapse was [reproduced and mended later](42-short-of-cpu.md). The first VM had fewer cores left than the load needs, and the witness lagged by at most 4.5 s, so it was not the lock.
We have no trace of it. We think that late renewals and exchanges made workers abort their requests, and that making those again took the CPU that was missing. Nothing sheds load in that state. We did not run f72ae09 on so poor a VM.

Smaller things that the timers showed:
- A start waited for three barriers and two writes in a row, and for one more barrier with the default delay. Admission now relies on the barrier that checked the token (4ab6f2f†).
- Each coordinator walked all crawls three times a second under the mirror's lock, for 20 to 40 ms each. Two walks are now a running sum, and the third takes 200 crawls at a time (2abf981†).
- The planner worked out both crawls' sizes in every comparison of a sort, which was 40% of a plan (2b3d452†).

**Wrong guesses.**
- Most of the "9% aborted" is no fault. A good run aborts about 210,000 requests too, when the giants' sites turn slow in the warm-up and when the lab cancels everything at the end.
- Lowering the workers' priority further, in the middle of a run, did not shorten the queue.
- While the store is slow, all three coordinators make snapshots at once. We left that to the last recorder (55a6748†), and took it back: the recorder can see its own record before it knows that it wrote it, and then nobody made one.

## The design target on the real web
The runs above reached their sites by `--connect-to`, without names, TLS, third parties or shared addresses. [The web that has those](28-a-lab-web-like-the-real-one.md) ran only in one process.
[The report](runs/design-target.md) has two runs of it on separate VMs. They reached 56,000 pages a second, and no clean audit.

### One web from many machines
The gate bounds the connections to each address, so 200,000 hosts need addresses of their own, and we had one for each VM.

| option | why not, or why |
|---|---|
| DNS gives the VMs' own addresses | Thousands of hosts would share each, and the run would measure only that bound |
| `--connect-to` learns to redirect ranges of addresses | It needs no privileges, but puts code for the lab into the crawler's dialer |
| **Each server has a block of made-up addresses, and `iptables` on the workers' machines redirects it** | The crawler runs as it would anywhere. It needs root, and about 90,000 tracked connections on each machine |

Only the last was built. Every server is a resolver too, and answers for any name, so that most lookups stay on their machine. It refers a site with an outage to that site's own server, which times the outage.

**A third party needs a quiet server.** At first they were spread over the same processes as all sites. When the giants began, the tag manager's answers went from 50 ms to as much as 500, and the gate halved its connections again and again, as
the contract says. It fell from 70 requests a second to 3 for 100 s, and running crawls piled up from 10,000 to 13,100. With four processes of their own on the clients' VM, and more cores and priority for all sites, they stayed under 10,700.
That run also had more VMs and [a fix at addresses](30-turns-and-addresses.md#a-later-fix-new-crawls-go-first-at-an-address-too), so we cannot say how much each did. Our own lateness would count against a host in the same way.

### The leader's cost is calls
The leader used 2.7 cores, where it had used 2.0 on the plain web, although commits and the collector have since moved to the followers. The aim is 1.2.

| part of its profile | |
|---|---|
| gRPC reading and writing its connections | 28% |
| gRPC's calls, with their handlers | 25%, of which the gate has 14 and workers' reports 4 |
| Go's scheduler; its collector | 10%; 5% |
| etcd's applying; the API; the planner | 7%; 3%; 3% |

At a crowded address or a third party every turn needs a ticket, which is a call that waits for orders and another that fetches them. Carrying calls costs more than deciding them.
The next thing to try is one stream for each worker, on which the gate sends its orders unasked. It was not built.

### The collector had to list everything before it deleted anything
In the full run the collector deleted 15,000 objects in two slow passes and none in the third, and Ceph filled.

A collector that was new to its job first listed all packs, one page after another, and deleted nothing until that had ended. The leader gives a follower two minutes for a pass, and then asks the next, which is new to the job.
The third pass spent 88 s after its marking without trying one deletion, so it was listing. Once a listing takes that long, no follower can finish one, and each loses what it had listed.
The leader has no such limit, but had logged no end of a pass eight minutes later. We have no profile of these passes, and did not measure how fast Ceph listed a bucket of 257 shards under that load.

A longer limit would only move the size at which this happens, since a store that is not emptied takes ever longer to list. So a pass now lists about 20,000 objects, sweeps the generations that it has found, and
keeps its place for the next. The average cost is the same as before. On simulated time, with 60,000 objects, 400 listed a second and passes of two minutes, four passes deleted none before, and all now.
A review then showed that a count alone only moves the problem too: at 100 objects a second, twelve passes still deleted nothing. So a pass also begins to list no further generation after 30 s, and those twelve now delete all.
**The design target has not been run again with this**, so it is not proven that nothing else held the collector up.

The same review found that one damaged log made each pass end with an error, which the leader took for a follower that cannot collect. So all coordinators made every pass, one after another. Damage is now logged, and fails no pass.

### Wrong guesses
- The short run's passes took a minute and deleted up to 52,000 objects each, and we took that for keeping up. But marking and listing grow with the store.
- We sized the store from the last time, at 280 GiB, and watched only the page rate. One look at its size in the sixth minute would have told us to end early and keep the record.
- A rehearsal at a tenth of the size, with as many workers on each VM, showed none of the three defects. Crowded addresses, third parties and listings all grow with the whole cluster.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
