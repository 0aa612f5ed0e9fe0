# 418. A translation that only `hreflang` names is not fetched

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** `/fr/` missing without a warning, at a site that links to it in no other way.

**Cause.** Of the links with `rel=alternate`, only feeds were followed.

**Fix.** Those with `hreflang` are links too, in a page and in a header, as they were in a sitemap.

**Cost.** Such a site's crawl now has all its languages that are in scope.

**Test.** The table of elements in `internal/web/links/links_test.go`.
