# 512. A sitemap widens a prefix, and a later depth drops pages

Status: mended

**Found by** independent checks of the core and of the known issues.

**Showed as** 200 of 200 pages outside the prefix being saved, and 0 of 10 articles within a `max_depth` that was set later.

**Cause.** `Scope.At` took every linked page for one that a seed covers, which the guessed `/sitemap.xml` is not. Without a `max_depth` the frontier keeps no shortest ways.

**Fix.** The guessed sitemap covers nothing. When a crawl gets its first `max_depth`, its saved pages are read again, which brings the shorter ways back. An embed of a URL that is queued as a link is noted without its depth, or that way would pass for one that has been followed.

**Cost.** That reads the archive once, and renders the pages with scripts again.

**Test.** `TestAGuessedSitemapDoesNotWidenAListedPrefix` in `internal/crawl`, and `TestAMaxDepthThatIsSetLaterCountsEachURLByItsShortestWay` in `internal/partition`.
