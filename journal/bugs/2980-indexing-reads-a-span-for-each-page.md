# 2980. Indexing words reads a whole span for each page

Status: mended

**Found by** a measurement of downloads, during which both workers were busy for minutes.

**Shows as** 37 to 42 CPU seconds to index 10,000 small pages, and as one large read from the store for each page.

**Cause.** The indexer reads neighbouring pages through one reader, and skips the request that lies between two. Every skip made the reader drop the span that it held, and read that again.

**Fix.** A skip within the bytes at hand keeps them. The same pages take 1.1 to 1.5 CPU seconds, with their import.

**Test.** `TestSkippingFromRecordToRecordReadsNoSpanAgainAndAgain` in `internal/archive`.
