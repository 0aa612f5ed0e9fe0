# 314. WASAPI lists no files for a crawl that has just finished

Status: mended

**Found by** an independent check of the core.

**Showed as** an empty list whose `next` was null, for 8 of 8 crawls at their event `crawl.finished`.

**Cause.** A crawl's last file is sealed after its end, and the list did not look for that.

**Fix.** The first and the last page wait up to 5 s for the crawls that had ended when they were asked for. If one is still unsealed, the list ends in an error, like any other that lacks files.

**Cost.** Those pages may be half a second slower.

**Test.** `TestNoListIsWholeBetweenACrawlsEndAndTheSealingOfItsLastFile` in `internal/coordinator/server`.
