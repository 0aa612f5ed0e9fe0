# 4507. A site that slows down or refuses is not always spared as we promise its owner

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** a server that had become three times as slow and still got 96% of the load. And a crawl with `delay_ms` 50 rested 50 ms after a refusal.

**Cause.** Quick pictures were compared with a page, which hid the doubling. A halving took only idle connections. And the rest after a refusal was the crawl's own delay.

**Fix.** Pictures are compared with pictures, and a halving goes by the connections in use. The rest after a refusal is at least a second. See [470](../470-judging-a-server-by-its-times.md).

**Cost.** One 403 slows a fast crawl at that host to a request a second on each connection, for ten minutes.

**Test.** `TestAServerThatSlowsDownIsHalvedOnceForThirtySeconds` and `TestARefusalBringsASecondsRestToAFastCrawlAndItsTenantsNext` in `internal/gate`.
