# 714. Shares fall short at scale

Status: partly mended
Still wrong: Shares fall short on 1,000 workers, on busy cores, and at shared hosts.

**Found by** an independent check.

**Showed as** shares that fall short in those three cases, and beside wide crawls on workers of one core. In the last, one tenant submits some 160 crawls of 45,000 hosts each to four workers. Another's eight polite crawls kept 86% to 90% of their speed, and its crawl of 16 connections 86% to 93%, in three runs.

**Cause.** Only the last case was traced, and it has two.
- The smallest crawls were booked first on their holders. Dozens of the first tenant's were each smaller than the crawl of 16 slots, which was therefore lent, and moved twice in four seconds. It has no connection to spare, so it could not make up for that.
- The polite crawls wait for the CPU. A worker's one thread was 92% busy in a trace, and Go's collector held it for 7 ms at a time on average, and up to 22. Commits of frontiers held it for up to 16 ms.
  The leader withholds no slots for this, since it counts only waits that other processes cause.

**Fix.** A crawl's place in that order now counts its tenant's smaller crawls on the same holder too. The crawl of 16 connections then kept 96%.

The second cause grew worse with format 11, and [a brake](../188-a-brake-for-heavy-tenants.md) mends it: the polite crawls keep 98%. Two threads for each worker did as much in one run, but that only gives the workers more cores.
The miss on 1,000 workers was not reproduced, since those need 25 cores. [477](../477-the-slowest-small-crawls.md#short-crawls-at-a-full-host) traces those at shared hosts.

[Three runs of the design target](../370-where-the-time-goes.md#what-stands-in-the-way) showed it on 1,000 workers, with crowded addresses that stalled for minutes. [With 4505 to 4513 mended](../510-the-runs-at-full-size.md#the-main-job), one crawl of 9,700 missed its share in two runs. Beside one crawl of 62,000 pages a second, 11 of 200 did.

**Busy cores** were reproduced with four workers of 32 slots, four giants and 30 small crawls a minute, on one core beside programs that only spin. Each cell is one run of two to four minutes, and other tests shared the core at times.
It has the median giant's worst share in 30 s, and the starts' p99.

| design | beside 6 | beside 14 |
|---|---|---|
| as it is | 13.5%; 0.7 s | 0.3%; 0.9 s |
| [bear a mild wait once it has lasted](../experiments/714-bear-a-lasting-wait.patch) | 18.5%; 0.7 s | 7.1%; 1.4 s |
| [bear it if other programs take the cores](../experiments/714-bear-others-waits.patch) | 19.4%; 2.6 s | 7.6%; 3.7 s |
| withhold nothing | | 59.4%; 6.6 s |

None was kept. The first patch makes the test below pass, whose waits are constant. Real ones swing, and do grow with the slots: beside 14, from 0.1 s to 0.35 s. The others buy shares with late starts. [481](../481-polite-crawls-on-full-cores.md) has what was built in the end.

**Cost.** A second sort in each plan, of the crawls that may be lent.

**Test.** `TestATenantsManySmallCrawlsDoNotPushAnothersCrawlOffItsHolder` in `internal/share`.
These are expected to fail: `TestEveryCrawlGetsItsShareWhateverTheDelays` and `TestCrawlThatStaysKeepsItsShareWhenPassingTheHostOnIsSlow` in `internal/gate`.
None shows 1,000 workers. `TestPoliteCrawlKeepsItsSpeedBesideHeavyTenantsWhoKeepHalfOfTheCPU` in `internal/worker/bulkhead` tests the brake.
