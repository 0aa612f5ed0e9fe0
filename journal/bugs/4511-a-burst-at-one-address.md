# 4511. Many new crawls at one address start late, without a position

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** 150 crawls that took up to 13 s to start, and were `running` without a position.

**Cause.** An address begins with 8 connections, and nothing outside the gate knew of its line.

**Fix.** The leader publishes each line's order with its standings. A crawl that can only wait shows the limit `address` and `standing.position`. The starts take as long as before, since site owners are promised that growth. The crawl stays `running`: it has a worker, a `started_at`, and perhaps requests behind it.

**Cost.** The leader sorts the lines once a second.

**Test.** `TestCrawlsThatWaitForTheirAddressHavePositions` in `internal/gate`, and `TestACrawlThatWaitsForItsAddressIsToldItsPosition` in `internal/coordinator/monitor`.
