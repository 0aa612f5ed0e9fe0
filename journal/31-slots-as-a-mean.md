# 31. Slots bound a worker's mean, and each crawl has a bucket and a lag

## The problem
The [strict cap](10-the-strict-cap-on-slots.md) said that a worker never has more than N requests open. A slot that a slow request has taken cannot be had back, so to serve
a polite crawl on time the slicer had to forecast its requests and keep slots idle for them, and the planner had to charge everyone for those. At f72ae09 that had become 3,066 lines, 159 numbers
and about 25 mechanisms that corrected each other. Each new mix of crawls showed a new miss, and workers of eight slots or fewer broke the promise of 90%.

## The options
**A strict cap with something simple** does not work. A spike tried token buckets under it (the spike `slicer`†).
These are its simulated worst shares in five minutes and in 30 s, in per cent:

| the spike's variants | `tight` on 4 slots | random crawls on 64 | sites that turn slow | a giant that loses its holder |
|---|---|---|---|---|
| a burst of 2√N | 96.3 / 97.5 | 99.2 / 97.9 | 99.0 / 97.3 | 98.6 / 89.2 |
| a burst of 3√N | 95.9 / 98.1 | 99.0 / 97.7 | 99.0 / 97.3 | 98.5 / 88.6 |
| a burst of √N | 90.1 / 79.0 | 99.1 / 98.0 | 99.0 / 97.6 | 98.7 / 89.3 |
| a burst of √N / 2 | 9.4 / 5.3 | 99.0 / 98.0 | 99.1 / 98.0 | 98.6 / 89.5 |
| a strict cap, without aborts | 11.5 / 5.3 | 49.7 / 46.3 | 94.3 / 20.2 | 97.2 / 84.9 |
| a strict cap, with 6% never booked | 5.9 / 1.7 | 91.2 / 90.0 | 94.5 / 93.4 | 93.5 / 83.0 |
| 2√N, without aborts | 96.5 / 97.5 | 99.0 / 97.9 | 94.5 / 46.9 | 98.6 / 89.2 |
| 2√N, lags not repaid | 92.5 / 97.7 | 98.6 / 97.8 | 99.0 / 96.0 | 93.8 / 87.8 |
| 2√N, reported demand ignored | 67.5 / 94.0 | 90.3 / 78.1 | 95.4 / 75.6 | 96.9 / 81.4 |

So the burst, one rule for aborts, the lag and the reported demand all had to stay.

**The spike itself** filled each bucket at its own rate, and then needed three corrections: a balance for the worker, a gift when slots were idle, and a slower pace when they were overdrawn. It had four tiers in the burst, and
crawls with few connections looked for room every 20 ms. On real processes it raised `tight` from 83.8% to 98.1%, but lowered `fairness` from 96.7% to 95.6%, and from 95.0% to 90.6% in 30 s, and took up to half as much CPU again.

**What we built** (2d12b6a†) keeps its idea, and differs in three ways. [The package comment](../internal/share/doc.go) has the design and its bound.
1. *A worker pours exactly N slot-seconds a second*, by the same water-filling with which the leader divides the cluster. Idle slots and overdrafts then need no rule of their own.
2. *One inequality replaces the tiers.* A crawl may use as much of the burst as it lacks of its rate. Since [a later bug](#s5-a-giant-whose-sites-stall-keeps-polite-crawls-waiting), credit buys only half of the burst.
3. *No request waits for a slot.* A visit that gets none is handed back, and its crawl is woken when it has room. A holder that has a visit and no room calls one borrower.

## The results
`share` has 1,481 lines and 23 named constants, with the division among tenants that came later.

### On real processes
    lab run tight --seed 1101 --set cluster.workers=8 --set cluster.slots=4     # and again with --binary, built at f72ae09

Each cell is the strict cap (f72ae09) → this design, in per cent, for seeds 1101, 1102 and 1103. The two ran side by side, and **bold** is worse. The audit takes shares of what was delivered.
The machine had 32 cores and ran up to 18 clusters at once. Seeds 1102 and 1103 of the rows marked § ran on a busy VM of eight cores, where quick sites lose several points with either design.

| workload | worst in 5 minutes | worst in 30 s | slots busy |
|---|---|---|---|
| `tight`, 16 × 2 slots | 71.3 → 98.6, 71.7 → 97.1, 74.8 → 98.1 | 75.5 → 96.2, 67.4 → 89.4, 73.2 → 96.1 | 87 to 91 → 100 |
| `tight`, 8 × 4 slots | 92.2 → 98.6, 89.8 → 97.4, 90.9 → 98.2 | 88.2 → 98.9, 83.4 → 94.9, 86.4 → 98.2 | 94 → 100 |
| `fairness`, 24 × 16 ‡ | 97.0 → 98.7, 96.5 → 98.4, 97.2 → 98.9 | 88.9 → 94.9, 91.5 → 94.8, 86.0 → 95.2 | 99.5 → 99.8 |
| `narrow`, 4 × 16 § | 93.2 → 99.7, 94.6 → 99.7, 91.8 → 99.6 | 91.6 → 99.4, 93.1 → 99.3, 90.4 → 99.3 | 97 to 98 → 100 |
| `tarpits`, 2 × 8 § | 96.8 → 97.3, 93.6 → 94.1, 94.4 → 95.3 | 92.5 → **91.0**, 88.3 → 92.9, 88.5 → **86.1** | 96 to 98 → 98 to 101 |
| `shared-and-giant`, 2 × 4 § | 92.0 → 96.0, 90.9 → 93.3, 88.0 → 93.6 | 93.7 → 101.1, 93.2 → 101.1, 85.7 → 89.2 | 94 to 95 → 100 |
| `outages`, seed 1101 | 81.7 → 83.4; while anything ran, 90.2 → 92.1 | 61.0 → 68.5 | 85 → 91 |
| `start`, seed 1102 § | | 98.7 → **90.5** | 99.4 → 102.6 |
| a fifth of the ordinary day on 2 × 2,400 slots, seed 1101 | 99.4 | | 100.7 |
| `ordinary-day` for 370 s with pages of 6 KB, seed 1101 | 99.5 | | 99.9 |

‡ For seed 1101 the strict cap is that of 43a3a18†, the last commit that had it. On a VM that lost a third of its CPU to its host, `fairness` failed with both: 48.9 → 52.0 and 69.4 → **66.5** in five minutes.

- **The aims of 98% and 95% are missed** on `tarpits` and `shared-and-giant`, and narrowly on `fairness` in 30 s and on one seed of `tight`. We think that the first two lose to the gaps between the requests of quick sites and between turns at
  a shared host, and that 30 s beside tarpits suffer because what the tarpits hold beyond their shares counts as delivered. [The first has since been shown](#which-assumption-breaks).
- **The mean.** The fullest worker of 16 slots or more reported 1.006 to 1.019 N in five minutes, and the fullest of two slots 1.027 N.
- **Starts.** On `start`, p99 fell from 238 to 33 ms. On the ordinary day it was 144 ms, against an aim of 30 and the 170 of an earlier run. At a tenth of that size it fell from 217 to 74 ms. There the slowest starts
  spent 10 ms between the answer to the POST and the first request, where they had spent 208, and 65 ms on that answer, where they had spent 9. So slots are no longer what they wait for.
- **Aborts**, between warm-up and end: none of 90,214 requests on that tenth (21 before), and 0 or 1 on `tight` (59 to 171). On `start`, whose tarpits turn slow, there were **181**, against 139.
- **CPU.** Against 43a3a18†, workers took 568 s for 572 on `fairness`, 57.7 for 57.5 on `tight` with 8% more requests, and the same for each page on `one-giant`. Against f72ae09 they take **more**: about 17% on `fairness` and `one-giant`,
  and up to 48% on `shared-and-giant`. Where we ran 43a3a18† too, it had that rise already, so it comes from other changes between the two; we did not separate them on `shared-and-giant`. One giant saves 16,748 pages a second (16,818 before).
- **1,000 workers on one machine did badly.** `thousand --seed 1101 --set 'faults=[]'`, with pages of 2 KB, kept 25 of 32 cores busy on average. The worst share was 90.2% and the median 96.9%, against an aim of 97% for the worst.
  The slowest POSTs took 19 s to be answered, 283,806 of 3 million requests were aborted, and one worker reported 1.037 N. [Later runs](18-scale.md#a-later-fix-every-upload-to-a-folder-waited-for-one-lock) traced such trouble to the folder store, and had 97.4% on a VM that kept its cores.

### Which assumption breaks
To tell the slicer's losses from others, we ran the workloads that miss again with so many slots that no crawl ever waits for one. These are worst shares in five minutes, side by side on one VM, with seed 2102:

    lab run tarpits --seed 2102 --set cluster.slots=512
    lab run shared-and-giant --seed 2102 --set cluster.slots=64

| crawls | as the workload has it | with slots to spare |
|---|---|---|
| `tarpits`: one connection to a site of 20 ms | 97.5 | 96.0 |
| `tarpits`: sixteen connections | 97.7 | 95.9 |
| `shared-and-giant`: turns without a rest (92.1 at f72ae09) | 97.2 | 97.3 |
| `shared-and-giant`: turns with a rest (91.5) | 98.2 | 98.3 |

**More slots do not help, so the slicer is not what these crawls wait for.** The audit takes a connection to have a request open all the time. Really about 0.6 ms pass between two requests, which is 3% at a site of 20 ms, and more when a host changes hands.
That gap grows when the machine is short of CPU: on a swamped one the same pairs gave 87.7 and 81.7, and 91.5 and 88.6. We added no mechanism, and left the audit as strict as it was. The bound now names this assumption.

In `real-day`, cut to 375 s, the giants got 99.4% and the median crawl 99.9%, but the worst polite crawl **94.0%**. Killing the leader changed nothing (94.4%). We think that it waits for a shared address or a third party, which the audit counts as wanting a slot. We have not shown that.

**Starts** on the ordinary day, cut to 130 s, took 18 ms at the median and **94 ms** at p99, where f72ae09 took 23 and 354 on the same VM. None of 820,141 requests was aborted after the warm-up (841 before).
Timers around each step show that a start waits 1 ms for its slot at p99. The rest is four rounds of raft in a row, each of 2 to 4 ms at the median and 23 to 37 ms at p99, on a machine whose host took two cores and whose one disk has the store too.
Barriers also stall for 50 to 100 ms every 15 s. That is not etcd's compaction, since it stayed when we changed that period. The collector's generations have the same period, and are the next suspect.

### In simulation
    FAIRSHARE_MIXES=10 FAIRSHARE_FIRST=301 go test ./internal/share -v -run Survey | grep '^= '
    FAIRSHARE_MIXES=500 go test ./internal/share -run KeepTheBound

These are the means of ten runs' worst shares, in five minutes and in 30 s. The first two columns come from the spike, whose simulated worker still had a queue. We used these seeds for the last few choices below, so they flatter the last column a little.

| mix, and slots of a worker | strict cap | spike | this design |
|---|---|---|---|
| `tight`, 2 | 67.5 / 55.9 | 94.0 / 92.6 | 93.7 / 95.8 |
| `tight`, 4 | 88.9 / 79.2 | 96.3 / 97.5 | 95.6 / 97.9 |
| `tight`, 16 | 94.3 / 94.7 | 97.0 / 98.0 | 98.1 / 98.3 |
| a heavy crawl beside giants, 4 | 89.6 / 89.3 | 99.0 / 98.6 | 99.6 / 98.9 |
| random, 2 | 72.9 / 82.2 | 98.5 / 97.8 | 98.0 / 98.5 |
| random, 64 | 96.9 / 94.9 | 99.2 / 97.9 | 99.1 / 98.3 |
| random, 256 | 97.8 / 95.5 | 98.8 / 96.8 | 99.0 / 97.7 |
| a crawl that comes after a tarpit, 32 | 99.6 / 99.1 | 99.6 / 95.6 | 99.7 / 99.5 |
| a giant that loses six holders, 24 | 94.7 / 88.4 | 98.6 / 89.2 | 98.9 / 90.4 |

In 210 runs no crawl fell under 90% in five minutes, where 988 had under the strict cap. All 500 random mixes kept the bound. Earlier versions missed it narrowly in 2 of 300 and 1 of 500, so it is an argument and not a proof.
Plain round robin, planted in the real program, gives a quick crawl 19% of its share, and the audit catches it.

## The price
- `--slots` is a mean. That is right if slots stand for CPU and bandwidth, and wrong if they stand for a limit on connections. The burst at first took 8 MiB more of a worker of 64 slots. We found that room elsewhere, and the least memory is 148 MiB again.
- Five minutes can hold a little more than N. Slow requests that outlast their crawl's grant are forgiven, and the worker repays that slowly. Downloads that last for hours can keep it above N,
  since we would rather do that than starve their neighbours.
- Sites cannot tell workers apart, so the audit checks the ceiling and the mean for the cluster as a whole. For single workers it shows what they report themselves.
- A polite crawl is still never repaid for an outage, because it cannot go faster than its politeness.

## What failed, and wrong guesses
These figures are simulated worst shares in five minutes.
- **We kept the queue of waiting requests at first.** Thirteen crawls of one connection on twelve slots got 74%: the crawl that was split sat with its only connection on whichever worker had least credit for it.
  Handing the visit back at once gave 99.9%, and removed the queue, two kinds of patience and the notion of a narrow flow from the worker.
- **We expected borrowers to do well enough by asking again, ever less often.** A crawl that is owed all its connections on workers of three slots got 97.5% that way, and 99.7% when the holder calls.
- **We let polite crawls fill their buckets**, which seemed harmless. They never spend that credit, and their neighbours had paid for it: with buckets of 3 s, `tight` on four slots got 80%. Now a rate above the booking takes the place of credit.
- **We made slots cheaper while some were free.** Slow crawls then started their requests in every dip, and ran up debts that had to be forgiven. Without the discount, `tight` on sixteen slots rose from 95.3% to 98.1%.
- **We counted a forgiven debt as received.** A crawl that had turned slow was then booked next to nothing for a minute, and got 87%.
- **We divided raises in proportion to what was asked.** Large slow crawls took them all, and a small one that lagged by 40 s got 1.5% more. Now the crawls that lag most, in seconds of their shares, come first.
- **A loan that was paying off its debt looked dead.** It was ended, and made again with a clean bucket, over and over, and its neighbours got 72%. A loan is now idle only if its bucket is full.
- **We believed one report of use above demand.** Polite crawls do that by chance. Their bookings flapped, and `tight` made 171 loans in a run where it now makes 20.
- **Long downloads broke two assumptions.** After ten minutes on one file a crawl waited 459 s for its next request, and endless downloads could stop a worker from pouring at all. Requests now count as 30 s long at most, and the overdraft is bounded.
- **How fast to repay an overdraft is a real trade-off.** Over 100 s, `tight` on two slots got 91.3% (at worst 84.2%), and the fullest worker beside 30-second requests and many arrivals averaged 1.045 N. Over five minutes those were 93.8% (90.5%) and 1.072 N. We chose the promise.

## Bugs that were found later

### S3: requests that hang kept every slot

**How it showed.** One crawl whose site never answered could keep every slot for a day. Since [slots became a mean](31-slots-as-a-mean.md), that no longer works with one crawl.
It still did with many: forty crawls of one hanging request each filled a worker of 16 slots to its ceiling, and a new crawl never started.

**Cause.** A request was aborted only if its crawl held two slots too many, and never once its URL had lost twice. A tenant's total weight does not bind many tenants, or the operator's crawls.

**Fix** (`internal/share/evict.go`). Any crawl that holds more than is booked for it can lose a request to one that starves. That happens at once if the request is 30 s old, and otherwise after a second.
The tenant that holds most loses first. The loser stays out of the burst for a while, and its next request is the last to go until it has had twice as long, so slow pages still finish.
A worker now takes at most 5% from its other crawls for what long downloads overdraw, where it took 10%. A tenant that is over its total weight has its downloads cut after 5 s.

**Tests.** `TestManyCrawlsThatHangInOneSlotEachStarveNobody`: the victim had nothing, and now starts at once and gets 94% to 100% of its share.
`TestSlowPagesFinishWhileOthersAreAbortedForNewCrawls` and `TestASlowPageIsSavedBesideRequestsThatHangForEver` hold the other half.
`TestSlicerKeepsItsInvariantsUnderRandomCalls` said that a URL never loses a third time, which was the bug. It now says when one may.

Checked independently in simulation, with 40 requests that hang and a new crawl every 0.2 to 10 s, pages of up to ten minutes were all saved on a worker of 16 slots within 50 minutes, and on one of 2 slots within 17 hours.

**Cost.** On a worker that is full of long downloads, some are begun again, and take up to about three times as long. No format changed.

### S5: a giant whose sites stall keeps polite crawls waiting

This bug is mended for one giant on workers of three slots or more. It is open for several giants, and for smaller workers.

**How it showed.** One tenant crawled endless new hosts with `Crawl-delay: 1`, on four workers of 64 slots. One overloaded server had all those hosts, and stalled for up to 0.3 s about once a second.
Another tenant's polite crawls, with answers in 20 ms and a delay of 100 ms, fell to between 83% and 93% of their rate. Some of their rests took 200 to 370 ms. The CPU was idle, and older builds did the same.

**The cause.** The giant fills each worker to its ceiling, and the polite crawls wait for one of its requests to end. We logged the slicer's state whenever a polite crawl was refused a slot, for 30 s of the attack.
- At all 712 refusals, the worker had 79 or 80 requests open. Its ceiling is 80, and the last slot is for new crawls.
- Of 145 rests that took over 130 ms, 143 ended within 15 ms of the end of such a wait on some worker.
- At the median, the giant had 78 requests open, a rate of 66.5, and yet a shortfall of 0.9.

[A crawl may use as much of the burst as it lacks of its allowance](31-slots-as-a-mean.md), and that counts its credit. This giant uses less than is booked for it, so its bucket is always full.
A full bucket doubles the allowance, and it even grows with the requests that are open. So the giant seems to lack nine tenths of its rate when it is well above that, and it is given the whole burst.
The stalls are too short for an abort, which needs a debt, or for an eviction, which needs a second. A polite crawl can never make up for the wait.

The giant has to be split among workers, or hungry. A crawl that is whole, and whose demand is met, has a higher rate in place of credit.

**Test.** `TestAGiantWhoseSitesStallKeepsNoPoliteCrawlWaiting` drives one slicer on simulated time, with the grants of that run, and has no random numbers.
With stalls of half a second, the polite crawl got 64% of its pages, while the giant used 47 of the 64 slots. Now it gets all of them, and the giant uses 44.

**The fix** (0d27963). A crawl may go above its rate only while half of the burst stays free. The other half is for crawls that are below their rates.

**Checked independently, with its cost.** Each cell is before → after, in per cent. The two builds ran side by side on a busy machine, with six cores each for the real processes.

| on real processes | |
|---|---|
| the attack above: the polite crawls' rate, in three runs | 87, 87, 85 → 100, 99, 100 |
| the same with three such giants | 97, 97, 100 → 95, 96, 97 |
| `tight` on 8 × 4 slots, one run: worst share in five minutes | 94.8 → 95.2 |
| a like mix, judged by the sites' log alone, on 10 × 3 slots and on 8 × 4, one run each | 92.4 → 93.9 and 96.0 → 95.8 |

In simulation, with the commands of [entry 31](31-slots-as-a-mean.md#in-simulation), no mix's mean worst share in five minutes moved by more than 0.1 points, and all 500 random mixes kept the bound.
The worst 30 s of any run fell from 95.9% to 94.0% on workers of 256 slots, and from 94.3% to 92.1% in `scale`. With 30 and 25 other seeds those fell by 1.3 and 1.2 points, while the means of the runs moved by 0.1 at most.
A giant that loses six holders is repaid as before (99.1% → 99.0%). The package's scenarios passed with 12 seeds each, and the fault tests of a giant's cut-off holders and of a shortage of CPU passed 20 times in 20, with both builds.
A crawl that the new rule refuses has a request open, and the end of any request makes the slicer look at it again, so it misses no wake-up.

**What is still open.** The rule does not take back what a giant has. A quick giant takes half of the burst while a slower one is below its rate, and the slower then takes the rest.
`TestTwoGiantsWhoseSitesStallKeepNoPoliteCrawlWaiting` is expected to fail: the polite crawl gets 63% of its pages, with the fix and without. Other simulated mixes of giants gave as little as 61%. Real processes have not shown so large a loss.
On workers of one or two slots the rule changes nothing, since half of their burst is just the slot that is kept for new crawls. There one giant with these stalls leaves the polite crawl 81% to 90% of its pages.

**The other attacks** were run again after the fix. One, with 1,000 crawls, was judged harmful once: a victim went from 93.3 to 79.2 pages a second. But its connections allow only 80, so the first figure was mismeasured.
In six more runs with each build, that victim kept 79.1 to 79.6 pages a second without the fix, and 75.5 to 80.2 with it.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
