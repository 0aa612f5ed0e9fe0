# 1871. An import of an older signed-in crawl is published if only localStorage signed it in

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** private data on the public pages, after importing a crawl of format 11 whose script sent its token in a URL.

**Cause.** No request of that crawl had a header to redact, and older records have no mark.

**Fix.** A page's record whose outline of localStorage has `[redacted]` withholds the import too.

**Test.** `TestAnImportOfASignedInCrawlIsWithheldUntilItIsReleased` in `lab/e2e`.
