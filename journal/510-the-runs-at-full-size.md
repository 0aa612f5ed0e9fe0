# 510. The runs at full size

## What only more machines can answer
One machine carries a tenth of the design target, and gives every crawl its share there. [The last runs at full size](370-where-the-time-goes.md) did not.

- Do the orphans of a lost rack save again within 30 s, now that 4501 to 4504 are mended? Does format 15, whose answers wait for more, still carry 1,000 workers? What does the leader spend its cores on?
- Are 4505 to 4511 all that cost crawls their shares? `real-target` needs about 600 cores for that, before and after their fixes.
- Does one crawl of 20 million seeds go on without a stall on Ceph, and how fast? `domain-deadline` needs about 500 cores.
- The second run of that left one more question. Did the large crawl starve the others, or did the lab's own network?

**The main job now carries 60,000 pages a second, and one crawl of 9,700 missed its share in two runs. The one large crawl saves 62,000 pages a second, but 11 of 200 crawls beside it miss their shares.** No audit was wholly clean. No checked archive had lost or doubled a page.

Each column below is one run on VMs, whose network ran through tunnels and whose processors differed. Ceph had VMs of its own, and kept one copy. The sites had their own too.
The runs did not alternate with format 14, and **the VMs' hosts were busier in some runs than in others.** So a difference between two columns is not only the program's.

## The main job
`real-target` has 1,000 workers, 10,000 crawls and 3,000 new ones a minute. A quarter of the workers loses its power after about 420 s. [370](370-where-the-time-goes.md#the-main-job-at-full-size) says how the limits and the phases are counted.

    FLEET_DNS=1 CEPH_COPIES=1 CEPH_GRACE=20 lab/fleet.sh FLEET ME start
    lab/fleet.sh FLEET ME load real-target --seed 71006
    lab audit .cache/fleet/logs/run --faults faults.txt

Three figures in a cell are the time by which half, 90% and all of the 19,000 new crawls had done so.

| | the limit | 59220bbf, before 4505 to 4513 | 0313f275, with their first fixes | 80f45662 |
|---|---|---|---|---|
| seed; VMs; cores | | 71006; 90; 592 | 71006; 102; 672 | 71021; 102; 672 |
| **How long it took** | | | | |
| pages a second, from two minutes until the loss | 59,100 | 55,500 | 58,600 | 60,800, of 61,500 |
| a new crawl's time beyond its ideal, s; the median ideal is 5.5 s | 0 | 0.74; 4.4; 163 | 0.18; 1.1; 38 | 0.27; 1.6; 41 |
| stretch at p50; p99 | at most 1 | 0.86; 2.8 | 0.77; 1.8 | 0.79; 1.9 |
| crawls that had not finished at the end | 0 | 0 | 0 | 0 |
| **Phases,** s | | | | |
| until the first request, with the lookup | a few round trips of 3 ms | 0.09; 0.63; 74 | 0.04; 0.11; 35 | 0.06; 0.40; 39 |
| fetching, beyond the ideal | 0 | 0.32; 2.5; 142 | 0.07; 0.41; 38 | 0.08; 0.58; 41 |
| from the last answer to `finished` | one write to the store, 0.04 | 0.15; 0.51; 24 | 0.03; 0.13; 22 | 0.06; 0.19; 25 |
| the lost rack's 2,500 crawls save again, by polls 5 s apart | the lease, 3 | 3.7; 8.3; 23 | 3.5; 6.1; 30 | 3.8; 6.8; 23 |
| **Single requests,** p50; p99 | | | | |
| a start, less the lookup | | not recorded | 43 ms; 260 ms | 56 ms; 1.54 s |
| the same by the old judge, with slow and failing names | | 93 ms; 7.1 s | 45 ms; 2.8 s | 59 ms; 3.0 s |
| a status call | | 27 ms; 383 ms | 29 ms; 119 ms | 26 ms; 2.0 s |
| **The cores of the workers' VMs,** before the loss | | | | |
| computing; sending, in the tunnels and the VM's own agent; disk | | 37%; 10%; 0% | 35%; 14%; 0% | 34%; 13%; 0% |
| taken by the VM's host; idle, while requests waited for the sites | | 19%; 35% | 8%; 43% | 11%; 43% |
| **The cores of Ceph's VMs** | | | | |
| computing; sending; disk | | 24%; 16%; 1% | 17%; 13%; 1% | 16%; 13%; 1% |
| taken by the host; idle | | 17%; 42% | 8%; 61% | 9%; 61% |
| the leader's cores | | 2.1 | 2.2 | 2.3 |
| **The audit** | | | | |
| crawls under 90% of their share, of 9,700; the worst; the median | | 1,063; 25.3%; 96.6% | 0; 94.4%; 99.6% | **1**; 89.7%; 98.8% |
| the same by the old judge | | the same | 0; 94.2%; 99.4% | 3; 88.7%; 98.5% |
| archives checked | | **none** | **none** | 318, all right |
| rests too short; embeds before robots.txt | | 0; 0 | 0; 1 | 0; 0 |

**Why the last ones were last.**
- **In the first run** two of the 14 VMs of sites stood nearly still for over a minute. Crowded addresses there stayed choked for up to two minutes afterwards, which is 4506. And 418 of the misses were on two VMs of workers that always ran late, which led to [5342](bugs/5342-polite-crawls-stay-on-a-late-machine.md). The later runs had 22 VMs of sites, so they did not put those two fixes to as hard a test.
- **By share,** 96 of the second run's last 97 lost their time in late turns. 91 were on two VMs whose hosts were busy.
- **By stretch,** 136 of its last 186 lost most while ending, and 48 at a third party. Most said that they waited for a host. That fits the dead third parties of [477](477-the-slowest-small-crawls.md), for which a crawl waits 10 s ([170](bugs/170-dead-embed-delays-the-end.md)).
- **By recovery,** the slowest crawls' own sites were in trouble. The others stood for 2 to 6 s, and the rest of their figure is their delay and the polls.
- **In the third run** the hosts took 27% of the coordinators' CPU, against 5% in the second. The ledger had no quorum at times in the warm-up, and the leader changed. Starts and status calls were slow in the calls themselves. The last 97 by share all lost their time in late turns, and 90 of them were on three VMs. So 5342 did not move all crawls off those, and we did not find why.

The second run's start leaves out a crawler's pauses after a failed lookup, which [the judge](495-a-run-explains-its-tail.md) counts in the third. That made 110 of the third's 190 slowest starts.

The one embed before robots.txt was at a third party. We did not trace it.

## One crawl of 20 million seeds
`domain-deadline` ran on 128 workers of two cores and 512 slots, beside 200 steady crawls and 270 new ones a minute. The crawl began with 64 parts. A third of its seeds is dead.

    FLEET_WORKER='2 512 2GiB' lab/fleet.sh FLEET ME load domain-deadline --seed 71005 --set judge.standstill=5s

| | 380f69db | 4b5030b2 | 80f45662 |
|---|---|---|---|
| what had changed | [spans](485-spans-follow-the-bytes.md), [sealing](486-sealing-without-rounds.md) and [the upload](491-why-a-seed-list-was-slow.md) | [the mail](487-the-mail-of-a-giant.md) | a larger table of connections in the kernel, and twice the VMs of sites |
| VMs; cores | 70; 464 | 78; 496 | 92; 592 |
| the large crawl began after about | 40 s | 48 s | 63 s |
| pages a second, from two minutes on | about 19,000, until **the store was full** at 420 s | 35,100 | 62,000 |
| the crawl stood still for over 5 s | for good | never | never |
| unsealed bytes, of all crawls | 0.4 to 1.2 GB | 0.3 to 2.9 GB | 1.2 to **15.9 GB** |
| the store held; the archive | 400 GiB; 55 GiB | 252 GiB; 147 GiB | 354 GiB; 218 GiB |
| the workers' cores: computing; sending; taken by the host; idle | 29%; 10%; 13%; 48% | 46%; 15%; 5%; 34% | 49%; 16%; 9%; 26% |
| Ceph's cores: the same | 18%; 20%; 9%; 52% | 11%; 10%; 7%; 71% | 11%; 11%; 10%; 67% |
| cores of the leader; its gate; the root's worker | 2.1; 0.7; 1.5 | 2.1; 0.6; 1.4 | 2.1; 0.9; 1.3 |
| a small crawl's start at p50; p99 | not audited | 91 ms; **20.6 s** | 76 ms; 1.1 s |
| its time beyond the ideal, for half; 90%; all | | 3.4; 38; 172 s | 0.35; 1.2; 15 s |
| steady crawls under 90%, of 200; the worst; the median | | **200; 23.5%; 49.0%** | **11; 72.7%;** 98.6% |
| breaches of politeness, in all requests | | **23** in 26 million | **2** in 36 million, by 33 and 44 ms |
| other crawls' archives checked, all right | | 129 | 129 |
| responses in 100 samples of the large archive; repeated or malformed | | 306,996; none | 310,595; none |

**The limit.** In the third run a page took the workers 2.0 ms, with all that the dead seeds cost, and the tunnels 0.7 ms more. So their 256 cores could save about 96,000 pages a second. The crawl cannot finish in such a run, so it has no phases.

**The first run filled the store, and stopped every tenant's crawls.** 288 GB lay in 13,187 packs of about 22 MB, since each commit of a part stored all its unconfirmed mail again ([5360](bugs/5360-mail-fills-the-store.md)). One machine had never shown that, because its parts' mail was confirmed at once.
Our first guess was only that the root had too little room for mail. That was true too ([5361](bugs/5361-a-full-root-is-sent-mail-in-vain.md)).

**In the second run the other crawls stood still for 10 to 48 s at a time,** which fits connections that timed out after 10 s each. The lab reaches its sites through NAT, so the kernel tracks each connection and lookup, and drops new ones beyond 262,144.
We had not recorded that table. In the third run, with room for two million, each machine had 277,000 to 414,000 entries, and those stops were gone. So we put them down to the table. A cluster behind a firewall has the same limit, and [the manual](../docs/sizing.md#workers) now names it.

**In the third run** the 11 crawls lost their time in late turns, of up to 1.9 s each. They were on eight machines. The busiest workers used 90% of their cores in the earlier runs, so we suspect waits for the CPU beside the large crawl, but did not trace that.

## What stands in the way
- **Polite crawls beside a crawl that takes all the CPU** still miss their shares, as above ([714](bugs/714-shares-at-scale.md)). So do a few on machines whose hosts are busy.
- **The gate's one goroutine** took 88% of a core at 62,000 pages a second. It is the next limit of one crawl ([490](490-the-gate-waits-for-memory.md)).
- **Sealing falls behind in bursts at that rate.** Unsealed bytes rose from 2 to 16 GB in the last 80 s. They were flat at 35,000 pages a second, for eight minutes. No run lasted the ten minutes that we wanted.
- **Stretch at p99** is 1.8 because of dead third parties, and the patience for those is a documented setting.
- **The leader** takes 2.2 cores, spread thinly over messages ([492](492-the-cpu-of-workers-and-the-leader.md)). When its host took a quarter of its CPU, calls took 2 s at p99.
- **Two rests in 36 million were 3% to 4% short.** Both came before a host's first page. We did not trace them.

## The benchmark
These ran in turn on a VM of 32 cores that ran nothing else, both with the newer `lab`. Every audit passed.

    lab run bench --seed 71011 --binary PROGRAM
    lab run one-giant --seed 71012 --set duration=20s --binary PROGRAM

| | ecf4331f | 80f45662 |
|---|---|---|
| `bench`: pages per CPU-second | 702, 783, 779 | 780, 747, 738 |
| start at p99, ms | 15, 14, 13 | 10, 14, 18 |
| slowest start, ms | 50, 51, 18 | 26, 71, 91 |
| recovery at p50, s | 1.97, 2.07, 1.99 | 2.07, 2.48, 2.05 |
| worst share in 30 s | 96.6%, 96.1%, 95.3% | 95.0%, 95.6%, 94.7% |
| `one-giant`: pages a second | 7,006, 8,296, 7,294 | 8,004, 7,647, 6,880 |
| pages per CPU-second | 1,206, 1,372, 1,203 | 1,236, 1,179, 1,149 |

By the medians a page costs 4% and 2% more, and the worst share is a point lower. The ranges overlap, so three runs can neither show nor rule out such a cost.

## Mistakes
- We took machines away too soon in the first two runs of the main job, to save their cost. The lab asks the sites for their logs again after its downloads, so the checks of about 300 archives were lost each time.
- The first run had too few VMs of sites. They were 63% busy or taken on average, and they are the resolvers too.
