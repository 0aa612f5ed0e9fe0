# 2046. Late changes and imperfect reads on a slow store

Status: open
Still wrong: On a store that is slow or loses answers, changes take longer than row 78 of `lab/promises` allows. The operator's read of one crawl can wait for another tenant's unconfirmed change. A list can show old counts for a second crawl that is cancelled while the list is being read again for a first.

**Found by** `lab/promises` with the faults `store-slow` and `store-loses-answers`. Format 11 breaks the row too. An independent check found the two reads.

**Cause.** By reading the code, a change is late because `Ledger.awaitConfirmed` begins its 4 s again whenever the backup makes progress. The reads are what the fixes for bugs 1973 and 1974 leave.

**Fix.** None was attempted. A list could be read again until it shows no crawl whose counts may grow. But a steady stream of cancels would then keep every list waiting, also the operator's.

**Test.** `TestAListHasTheFinalCountsOfCrawlsThatAreCancelledWhileItWaits` in `internal/coordinator/server` is expected to fail. The late changes and the operator's read have no test yet.
