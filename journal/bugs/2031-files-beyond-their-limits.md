# 2031. Tiles and some linked files pass a crawl's limits

Status: open
Still wrong: Tiles have no bound for a whole crawl, and `max_bytes` does not stop them. `max_linked_files` does not count a file that a site redirects to on another host.

**Found by** the work on linked files and [tiles](../179-pictures-in-tiles.md), by reading.

**Cause.** Both are fetched as embeds, which those limits spare. Tiles are bounded only for each picture (10,000), manifest (200,000) and page (20,000 that its scripts describe).

**Fix.** None was attempted.

**Test.** There is none yet.
