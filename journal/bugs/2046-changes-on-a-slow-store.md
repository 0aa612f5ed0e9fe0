# 2046. Late changes and imperfect reads on a slow store

Status: open
Still wrong: The operator's read of one crawl can wait for another tenant's unconfirmed change. A list can show old counts for a second crawl that is cancelled while the list is being read again for a first. On a store that is slow or loses answers, a change can take 4 s where row 78 of `lab/promises` allows a submit 1.5 s.

**Found by** `lab/promises` with the faults `store-slow` and `store-loses-answers`. Format 11 breaks the row too. An independent check found the two reads.

**Cause.** A change waited for up to 10 s, because `Ledger.awaitConfirmed` began its 4 s again whenever the backup made progress. The reads are what the fixes for bugs 1973 and 1974 leave.

**Fix.** A change now waits for 4 s at most: see [247](../247-a-change-waits-four-seconds.md). Nothing was attempted for the reads. A list could be read again until it shows no crawl whose counts may grow. But a steady stream of cancels would then keep every list waiting, also the operator's.

**Test.** `TestAChangeWaitsForASlowStoreOnlyAsLongAsForASilentOne` in `internal/faulttest`. `TestAListHasTheFinalCountsOfCrawlsThatAreCancelledWhileItWaits` in `internal/coordinator/server` is expected to fail. The operator's read has no test yet.
