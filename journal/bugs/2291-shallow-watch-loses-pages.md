# 2291. A shallow watch loses pages when a deeper crawl is deleted

Status: mended

**Showed as:** A watch with `max_depth` skipped a page that a deeper crawl had. Once that crawl was deleted, the collection lacked the page for good, without a warning.

**Found by** an independent check.

**Cause.** The backlog took the page back at its depth in the deleted crawl, which no run admits.

**Fix.** The backlog [takes no pages back](../205-a-backlog-takes-pages-back.md#why-it-was-taken-out), so the watch searches its own runs and warns, as in format 12. No release lost the page in silence. The loss itself is part of [2042](2042-incomplete-backlog.md).

**Test.** `TestAShallowWatchKeepsItsPagesWhenADeeperCrawlIsDeleted` in `internal/faulttest` demands the warning.
