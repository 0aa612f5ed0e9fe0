# 214. Pruning stops, and deleted crawls keep each other

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** `keep_days` doing nothing for a tenant with 1,001 deleted crawls that had retries. Another was charged for ever after it had deleted all its crawls.

**Cause.** Pruning waited for crawls that cannot be examined. A deleted retry counted as followed because its sibling existed, which existed only for the retry. And two crawls that had run at once each waited for the other to retire.

**Fix.** A deleted crawl holds up pruning for ten minutes at most, and not at all if it has a retry. A crawl is followed only by its own descendants, and only while they can have revisits. Crawls that wait for each other retire in one transaction. The model then found a circle through a loan and a deleted retry, so such a retry no longer keeps its crawl.

**Cost.** While nothing can be examined, a tenant's deleted runs grow by up to 1,000 in ten minutes, within its part of the ledger.

**Test.** `TestNoDeletedCrawlHoldsUpPruningForGood` in `internal/ledger/rules`, and `TestDeletedCrawlsDoNotKeepEachOther` in `internal/faulttest`. The model ends by demanding that nothing is charged.
