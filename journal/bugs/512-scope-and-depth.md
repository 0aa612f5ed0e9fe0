# 512. A sitemap widens a prefix, and a later depth drops pages

Status: partly mended
Still wrong: If `max_depth` is set on a running crawl that had none, pages within it can be left out, with a warning.

**Found by** independent checks of the core and of the known issues.

**Showed as** 200 of 200 pages outside the prefix being saved, and 0 of 10 articles within a `max_depth` that was set later.

**Cause.** `Scope.At` took every linked page for one that a seed covers, which the guessed `/sitemap.xml` is not. Without a `max_depth` the frontier keeps no shortest ways.

**Fix.** The guessed sitemap covers nothing. Nothing has been tried yet for the depth.

**Test.** `TestAGuessedSitemapDoesNotWidenAListedPrefix` in `internal/crawl`.
