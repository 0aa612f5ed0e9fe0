# 5140. An import does not warn when its originals are damaged in an ordinary crawl

Status: mended

**Found by** an independent check of operating and repairs.

**Showed as** no `damaged` warning on an import of revisits, although its download with originals failed and the crawl that had them warned.

**Cause.** `importsBeside` looked for a collection's imports only if the damaged crawl was an import too.

**Fix.** It looks for them beside any crawl.

**Cost.** For each damaged crawl, the leader goes through the revisits of its collection's imports, every ten minutes at most.

**Test.** `TestAnImportWarnsOnceTheCrawlThatHasItsOriginalsIsDamaged` in `internal/faulttest`.
