# 2820. A host's limit is confirmed before a crawl's borrowers have heard of it

Status: mended

**Found by** an independent check of the mend of [2800](2800-limit-confirmed-during-a-ride.md), in simulated time.

**Showed as** up to 8 requests in the 2 s after a limit of one in 2 s was confirmed. The workers answered each other 0.7 s late.

**Cause.** The gate takes the holder's next call for its receipt. The holder has by then recalled the turns that it lent, but their borrowers may not have heard. A borrower that hears nothing stops after `timing.BorrowerStopsAfter`. A tenant's limit waits for borrowers too.

**Fix.** The leader names the partitions that had grants. The coordinator then asks each holder, which answers once its borrowers have confirmed all recalls. Without that answer the coordinator waits for `timing.BorrowerStopsAfter`. See [341](../341-three-narrower-gaps.md).

**Cost.** One call to the holder of each such partition, and up to 1.5 s.

**Test.** `TestNoLimitIsConfirmedBeforeBorrowersHaveHeard` in `internal/faulttest`.
