# 2031. Tiles and some linked files pass a crawl's limits

Status: mended

**Found by** the work on linked files and [tiles](../179-pictures-in-tiles.md), by reading.

**Cause.** Both are fetched as embeds, which those limits spare. Tiles are bounded only for each picture (10,000), manifest (200,000) and page (20,000 that its scripts describe).

**Fix.** See [1990](1990-tiles-pass-all-limits.md) and [1992](1992-redirects-pass-max-linked-files.md).

**Test.** Those two name the tests.
