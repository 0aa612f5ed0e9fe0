# 2046. Late changes and imperfect reads on a slow store

Status: partly mended
Still wrong: On a store that is slow or loses answers, a change can take 4 s where row 78 of `lab/promises` allows a submit 1.5 s.

**Found by** `lab/promises` with the faults `store-slow` and `store-loses-answers`. Format 11 breaks the row too. An independent check found the two reads.

**Cause.** A change waited for up to 10 s, because `Ledger.awaitConfirmed` began its 4 s again whenever the backup made progress. The operator's read of one crawl waited for changes to all crawls of any tenant. A list that showed a crawl's cancel was made once more, and could then show a further cancel with old counts.

**Fix.** A change now waits for 4 s at most: see [247](../247-a-change-waits-four-seconds.md). The operator's read of a crawl now waits as that of the crawl's tenant does. A list waits for the store, and then looks again only at its cancelled crawls. To make it again until it shows none would let a steady stream of cancels keep every list waiting.

**Test.** `TestAChangeWaitsForASlowStoreOnlyAsLongAsForASilentOne` in `internal/faulttest`. `TestAListHasTheFinalCountsOfCrawlsThatAreCancelledWhileItWaits` and `TestTheOperatorsReadOfACrawlWaitsOnlyForItsTenantsChanges` in `internal/coordinator/server`. The 4 s show only in `lab/promises`.
