# 1991. Crawls and schedules from before format 12 take tiles

Status: mended

**Found by** an independent check.

**Shows as** a schedule that may grow a hundredfold after the upgrade, although it is promised to keep its behaviour.

**Cause.** Nothing asked how old the crawl was before its descriptors were read.

**Fix.** Such a crawl has room for no tiles, and warns.

**Test.** `TestLimitsOnBytesStopTiles` in `internal/partition`.
