# 156. A collection is deleted while a schedule comes to name it

Status: mended

**Found by** an independent check of the API and the ledger.

**Showed as** 7 of 30 schedules that were confirmed together with their collection's deletion, and whose runs were all refused.

**Cause.** The deletion depended on no key that a new schedule writes.

**Fix.** Whatever gives a schedule its crawl writes the key of its tenant's dependents, on which the deletion now depends.

**Cost.** None.

**Test.** `TestACollectionIsNotDeletedWhileAScheduleComesToNameIt` in `internal/ledger/rules`.
