# S5: a giant whose sites stall keeps polite crawls waiting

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
