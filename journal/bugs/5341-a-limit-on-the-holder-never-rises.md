# 5341. A neighbour of hostile crawls is held to a tenth of its share

Status: mended

**Found by** the lab's workload `hostile`, in which one neighbour got 42% of its share in one of eight runs.

**Showed as** a crawl that was owed 19 slots, and had one to three for 23 s. In that run it got 25.5% of its share in 30 s. Every plan was logged.

**Cause.** Pages of a million links held its worker up for three seconds, so the crawl left slots unused and named the CPU. The leader took it for a giant that needs its holder's CPU, and limited it to one slot there.
The cluster was full, so almost nothing could be lent. That limit rises only while the holder is under 80% busy, and the hostile crawls kept it at 100%.

**Fix.** The limit is lifted if the crawl finds no room elsewhere, and causes under a fifth of its holder's load. Three runs then gave worst shares of 95.2%, 95.3% and 96.8%, two of them with the seed that had failed.

**Cost.** None was seen.

**Test.** `TestACrawlThatWaitedForTheCPUGetsItsShareBackThoughItsHolderStaysBusy` in `internal/share`.
