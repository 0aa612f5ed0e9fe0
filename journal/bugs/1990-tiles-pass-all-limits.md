# 1990. Tiles pass the limits on bytes and time

Status: mended

**Found by** an independent check.

**Shows as** an archive of 9.1 MB under a `max_bytes` of 200,000, without a warning. `max_seconds` and `max_bytes_per_host` did not hold either, and nothing bounded the tiles of a whole crawl.

**Cause.** Tiles were plain embeds, which those limits spare.

**Fix.** Tiles carry a detail. The holder counts them as they enter the frontier, and gives them up at a limit.

**Test.** `TestLimitsOnBytesStopTiles`, `TestACrawlQueuesOnlySoManyTiles` and `TestAPageDoesNotWaitForDroppedTiles` in `internal/partition`.
