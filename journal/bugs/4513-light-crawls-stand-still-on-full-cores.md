# 4513. Light crawls stand still when polite crawls fill the workers' cores

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** 703 of 970 crawls that missed their shares, and light ones that made no request for up to 75 s.

**Cause.** There were three.
- A crawl of one connection kept its whole demand if its weight covered that. Any other shared what was left, which could be almost nothing. So the leader could not relieve cores that such crawls had filled.
- The leader saw only waits that other processes cause. A worker that had fetched more than it could read seemed well.
- Each crawl could have 48 responses waiting. Hundreds of polite crawls filled the worker's memory with those, and then all stood still.

**Fix.** What the workers can deliver is divided by weight among all crawls, and each may make a request every 10 s. A worker reports how many of its small crawls are behind, and each of those waits for its last response. See [481](../481-polite-crawls-on-full-cores.md).

**Cost.** Polite crawls of low weight are now slowed in a shortage that giants alone used to bear.

**Test.** `TestPoliteCrawlsThatFillTheCoresAreSlowedByWeightAndNoneStandsStill` and `TestWorkersOfferLessWhileTheirSmallCrawlsAreBehind` in `internal/share`, and `TestAPoliteCrawlThatIsBehindWaitsForItsLastResponse` in `internal/worker/pipeline`.
