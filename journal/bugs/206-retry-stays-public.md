# 206. A retry that overlaps a move stays public

Status: mended

**Found by** independent checks of collections and of clients' records.

**Showed as** a retry whose pages stayed in a public collection, although its crawl had been moved to a private one and both calls had succeeded.

**Cause.** A retry took its collection from the crawl as it had first read that, and a move took the retries that it had seen in further transactions. Crossing moves could part them in the same way.

**Fix.** A move takes its retries in one transaction. A retry reads its crawl's collection after planning, and is admitted only while that stands.

**Cost.** None.

**Test.** `TestARetryMovesWithItsCrawlEvenIfThatMovesWhileItIsPlanned` in `internal/faulttest`.
