# 383. Crawls vanish if their segment is lost together with the index

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 404 for two crawls, without an alert. The segment was deleted as a stray when it was put back, and deleting their base then erased their originals.

**Cause.** The index was made again from the segments that were left, and those were taken for all.

**Fix.** Each folder under `warc/` whose entry may have been lost, and which no deletion explains, gets an entry without a segment. Its crawl is then damaged, for the tenant that its warcinfo names. The leader looks for such records every ten seconds or so, and no segment that has one is a stray. Until it is back or the crawl is deleted, none of that tenant's retired crawls is erased or thinned.

**Cost.** Making entries again lists `warc/`, the last week's crawls first, and gives up after three minutes. A folder that the ledger has forgotten by being taken back then counts as damaged too.

**Test.** `TestCrawlsWhoseEntriesAreLostWithTheirRecordsAreDamagedUntilThoseAreBack` in `internal/faulttest`.
