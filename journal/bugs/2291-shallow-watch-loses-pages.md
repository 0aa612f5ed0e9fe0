# 2291. A shallow watch loses pages when a deeper crawl is deleted

Status: mended

**Showed as:** A watch with `max_depth` skipped a page that a deeper crawl had. Once that crawl was deleted, the collection lacked the page for good, without a warning.

**Found by** an independent check.

**Cause.** The backlog took the page back at its depth in the deleted crawl, which no run admits.

**Fix.** A capture beyond the watch's `max_depth` spares no request.

**Test.** `TestAShallowWatchKeepsItsPagesWhenADeeperCrawlIsDeleted` in `internal/faulttest`.
