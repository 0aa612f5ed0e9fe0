# 721. A retry gets 503 without any fault

Status: mended

**Found by** the recorded check, as a breach of its row 20 in two runs.

**Showed as** a 503 for a retry, 22 s after its crawl had ended and so just as that retired. The repeat got 201.

**Cause.** A retry stands only while its crawl is in the collection in which it was read. That check also fails when it cannot tell, as when the crawl has retired since, or any crawl's labels have been written to the catalog. Other changes then read the crawl again, but this one gave the failure to its client.

**Fix.** It reads the crawl again too.

**Cost.** None.

**Test.** `TestARetryIsNotRefusedBecauseItsCrawlChangesAtTheLastMoment` in `internal/faulttest`, which fails the same check by a move.
