# 805. URLs in sitemaps, feeds and XML pages are missed

Status: open
Still wrong: Some URLs in sitemaps, feeds and XML pages are missed without a warning.

**Found by** an independent check of sites and formats.

**Showed as** missing media of sitemaps and feeds, links of pages that XSLT builds, and items of JSON Feeds.

**Cause.** The parsers do not know every place and spelling in which these formats write a URL.

**Fix.** None has been tried yet.

**Test.** None in Go yet. See `sites/sitemap_and_feed_media.py`, `sites/xslt_pages.py`, `outside/lists_lose_pages.py` and `capture/json_feed_escapes.py`.
