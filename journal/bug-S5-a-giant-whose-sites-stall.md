# S5: a giant whose sites stall keeps polite crawls waiting

This bug is open.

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

**Test.** `TestAGiantWhoseSitesStallKeepsNoPoliteCrawlWaiting` is expected to fail. It drives one slicer on simulated time, with the grants of that run, and has no random numbers.
With stalls of half a second, the polite crawl gets 64% of its pages, while the giant uses 47 of the 64 slots.
