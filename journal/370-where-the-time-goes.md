# 370. Where the time goes

## What only more machines can answer
One machine carries a tenth of the design target's pages, and at most 13,000 a second for one crawl.

- Where does the time go when `real-target` runs at full size, and does its audit pass with a lost rack? Since [the last attempt](114-the-design-target-again.md), uploads avoid a starved disk, a start is one write, and hosts at a shared address keep their grants. That attempt's 54 machines were 80% busy, so this one needs about 540 cores.
- Does one crawl of 20 million seeds save 25,000 pages a second on Ceph (`domain-deadline`)? If not, what limits it? That needs about 350 cores.

**No audit passed, and the one crawl saved about 10,000 pages a second.** No checked archive had lost or doubled a page.

## The main job at full size
`real-target` has 1,000 workers, 10,000 crawls and 3,000 new ones a minute. A quarter of the workers loses its power after about 450 s.

    FLEET_DNS=1 CEPH_COPIES=1 CEPH_GRACE=20 lab/fleet.sh FLEET ME start
    lab/fleet.sh FLEET ME load real-target --seed 71006
    lab audit .cache/fleet/logs/run --faults faults.txt
    lab/fleet.sh FLEET ME cpu FROM TO

Each column is one run on new AMD EPYC VMs, whose network ran through tunnels. Ceph had 32 or 36 VMs of its own, and kept one copy. In the third run the sites had their own VMs too.
**The VMs' hosts took 10% to 24% of the workers', the sites' and Ceph's CPU, and over half of some VMs'.** So a difference between two columns is not only the program's.

A cluster that serves crawls has no machines that finish. What finishes is the 19,000 new crawls, so the phases are theirs. Three figures in a cell are the time by which half, 90% and all had done so. They leave out the crawls that never finished, and those that shared their seed's host.

| | the limit | 9d683af2 | 0b81d442 | c4e55392 |
|---|---|---|---|---|
| seed; VMs; cores | | 71001; 84; 544 | 71003; 88; 540 | 71006; 95; 616 |
| **How long it took** | | | | |
| pages a second, from two minutes until the loss | about 58,000 | 54,200 | 50,900 | 54,300 |
| a new crawl's time beyond its ideal, s; the median ideal is 5.6 s | 0 | 15.1; 39.2; 165 | 1.1; 12.2; 468 | 1.1; 7.1; 205 |
| stretch at p50; p99 | at most 1 | 2.44; 11.3 | 0.91; 14.0 | 0.91; 3.3 |
| crawls that had not finished at the end | 0 | 0 | 51 | 69 |
| **Phases,** s | | | | |
| until the first request | a few round trips of 3 ms | 0.10; 0.50; 45 | 0.10; 1.36; 167 | 0.14; 1.14; 51 |
| fetching, beyond the ideal | 0 | 0.41; 3.3; 153 | 0.49; 8.6; 466 | 0.43; 4.6; 204 |
| from the last answer to `finished` | one write to the store, 0.04 | 13.4; 34.8; 88 | 0.19; 0.87; 25 | 0.21; 0.99; 26 |
| the lost rack's 2,400 crawls save again, by polls 5 s apart | the lease, 3 | 3.4; 11.5; 38 | 3.7; 9.7; never | 3.7; 8.7; 108 |
| **Single requests,** p50; p99 | | | | |
| a start | | 98 ms; 3.9 s | 107 ms; 19.4 s | 142 ms; 6.7 s |
| a status call | | 26 ms; 556 ms | 25 ms; 422 ms | 32 ms; 1.7 s |
| **The cores of the workers' VMs,** before the loss | | | | |
| computing for the workers; for the sites | | 31%; 16% | 28%; 16% | 39%; 0% |
| sending, in the tunnels and the VM's own agent | | 18% | 17% | 15% |
| waiting for the disk | | 0% | 0% | 0% |
| taken by the VM's host | | 10% | 15% | 18% |
| idle, while requests waited for the sites | | 26% | 27% | 32% |
| **The cores of Ceph's VMs** | | | | |
| computing; sending; disk | | 40%; 20%; 1% | 22%; 13%; 1% | 22%; 14%; 1% |
| taken by the host; idle | | 14%; 24% | 17%; 47% | 18%; 43% |
| the leader's cores | | 2.9 | 3.2 | it changed |
| **Why the last 1% were last** | | | | |
| they lost most while fetching; starting; ending | | 168; 0; 22 | 185; 2; 0 | 186; 0; 0 |
| those that met the rack's loss | | 34 | 113 | 109 |
| **The audit** | | | | |
| crawls under 90% of their share, of 9,700; the median share | | 1,598; 95.8% | 4,842; 90.1% | 3,630; 94.6% |
| archives checked, all right | | none: the store filled | 330 | 314 |
| rests too short; embeds before robots.txt | | 0; 5 | 16; 1 | 0; 16 |

**How the limits were counted.** The workload fixes 64,000 slots and the sites' delays, so slots bound the rate. The limit is the rate divided by the part of the slots that the sites saw in use, which gives 57,200, 59,300 and 58,100.
A crawl's ideal is what its site's delays and politeness alone need. The cores' figures are from `/proc`, every five seconds. In the third run a worker took 2.0 ms of CPU for a page. The minimal crawler takes 0.85 ms for a polite URL, but on other pages and another machine.

So the rate and the typical crawl are within a fifth of their limits. **The tail is not,** and it is spent waiting for turns, not computing. The shares are far worse than the 62 misses of [the last attempt](runs/design-target.md). We cannot say how much of that is the program's, since the old program did not run on these VMs.

In the first run we cancelled the endless crawls by hand after the judged time, since the lab's cancels took too long. The audit lists those as well. From the second run on, `net.ipv4.tcp_rmem` began at 1 MB.

## What the first run showed: reads for pictures
One gateway had served fourteen reads for each write, and a fifth of all its requests had failed. Sealing failed 10,000 times, and a crawl took 13 s to end.

A picture that is both linked and embedded was queued to be read again from the archive, in case it was a page. Each such job read the crawl's whole log from the store, and was repeated every few seconds while the picture was pending. One crawl does not notice that. Ten thousand made about 12,000 reads a second.

| option | |
|---|---|
| keep the log in the worker's cache | each job would still read one object for every commit since the last |
| read only every 30 s while the crawl has other work | a crawl's end would still wait for it |
| **read nothing that cannot have links, and look for nothing that is pending** | chosen: the frontier remembers a young URL's `Fate` |

With 54 crawls on one machine, the jobs fell from 469 to none, and the reads in ten seconds from 2,175 to 919. At full size one gateway's reads had taken 17 ms on average, and its writes 44 ms, after 150 s of the second run. After 230 s of the first, another's had taken 550 and 960. An independent check found two faults in the change: [3050](bugs/3050-spared-picture-hides-a-sitemap.md) and [3051](bugs/3051-reading-awaits-a-saved-page.md).

## What stands in the way
- **Crowded addresses stall.** In the second run, one address served 1,400 requests in a minute and 76 in the next, and needed three minutes more to recover. Several addresses fell in the same minutes, and the sites logged normal times.
  Our guess is that their sites' VM stood still, so that the gate halved their widths, rested for 30 s and added one connection a second. We did not record the widths, so that is not proved. The third run had such falls at 2 of the 30 busiest addresses, and the second at about 12.
- **A host that many crawls want can fall behind.** The third run's five unfinished crawls that the audit named were all in the group `popular`. We did not trace them.
- **Proofs are 45% of the store's requests.** In eight seconds one gateway had 343 reads of the claim and its copies, among 750 requests. We put them down to new connections, and were wrong. A later count on a mock store gave those about 2%.
  Nearly all follow uploads, since a gateway must show the claim again after each answer that nothing else checks. So the guard stays as it is, and [borrowers make fewer uploads](485-spans-follow-the-bytes.md).
- **The leader's profile is flat:** the ledger's log 10%, the collector 8%, the gate 8%, reports 6%, and 5% for a search through the idle runners of the index.
- **Embeds before robots.txt** are at third parties that have just become popular, where another crawl's robots.txt will do. In the one that we traced, the embed's request was logged 7 ms before the end of its own page, so two servers' logs disagreed. We did not trace the others, nor the short rests.

## One crawl of 20 million seeds
`domain-deadline` ran on 53 VMs, with 128 workers of two cores and 512 slots, and 16 VMs for Ceph. The crawl had 64 parts.

    FLEET_WORKER='2 512 2GiB' lab/fleet.sh FLEET ME load domain-deadline --seed 71005

| | e8841d93 | a543276c | bd68d88b |
|---|---|---|---|
| what had changed | | [the gate](371-less-for-the-gate.md) and [the list's objects](372-one-page-of-each-host.md) | hurried sealing |
| the upload of the list | 230 s | 50 s | 275 s |
| pages a second in the first 30 s | 4,400 | 15,800 | 13,600 |
| then it stood still for | no time | about 145 s | about 70 s |
| pages a second after that | 2,000 to 9,500 | 11,000, for 120 s | 10,600, for 150 s |
| what held it back | the gate's one goroutine | sealing | sealing |
| the audit | stopped early | stopped early | 17 of 200 crawls under their share, the worst at 74%; two rests short by 14 and 37 ms |

In the last run, small crawls started in 49 ms at p50 and 841 ms at p99, and their stretch at p99 was 1.66. The 129 archives that were checked were right, but the large crawl's was not among them. The workers' cores were 20% computing, 9% sending, 6% serving the sites, 20% taken by their hosts and 47% idle.

**The limit is now sealing** ([3130](bugs/3130-a-divided-crawl-waits-for-sealing.md)). The root stops at 50,000 unsealed spans, which held only about 5 GB. Each span costs a sealer one read. Its first two files are sealed alone, and later ones in rounds of 16 that wait for their slowest.
While the root waits, every part sends all its mail again five times a second, and the root's worker spends 1.5 cores on that. The next limit is near: the gate took 56% of a core.

**Tried and not kept:** [sealers that hurry](experiments/370-hurried-sealing.patch). On an uneven store each sealer had come down to one read at a time. With 16 more, the stall was half as long and the steady rate the same, in one run each. An independent check found that nothing bounded those reads across workers, so they could slow other crawls. Larger spans should help more.

**A wrong guess.** We put the slow upload down to small receive buffers, and raised them. The third run's was as slow, on a coordinator whose host took 40% of its CPU, while the upload used under a tenth of a core. We then blamed its giving way to the network, which was [wrong too](491-why-a-seed-list-was-slow.md).

## The benchmark
These are `lab run bench` on a VM of 32 cores that ran nothing else, in turn. Every audit passed.

| | 76ead242 | c4e55392 | f51a815 | d4bbc7d8 |
|---|---|---|---|---|
| seed | 71011 | 71011 | 71010 | 71010 |
| start at p50, ms | 16, 15, 16 | 7, 7, 6 | 11, 19, 12 | 8, 8, 9 |
| start at p99, ms | 49, 41, 38 | 18, 18, 19 | 91, 102, 74 | 83, 78, 88 |
| recovery at p50, s | 1.7, 2.3, 2.4 | 2.0, 2.0, 2.1 | 3.6, 3.9, 3.6 | 2.1, 2.2, 2.1 |
| worst share in 30 s, % | 95.5, 95.9, 96.0 | 95.5, 95.5, 95.9 | 81.7, 80.1, 91.0 | 95.4, 96.2, 94.9 |
| pages per CPU-second | 779, 803, 757 | **730, 740, 756** | 794, 647, 770 | **632, 692, 611** |
| seconds that the cores waited for their host | under 1 | under 1 | 0, 243, 11 | 125, 60, 73 |

A page costs 5% more than at 76ead242. It costs 22% more than at f51a815, by the medians, but those runs' host was short of CPU.
