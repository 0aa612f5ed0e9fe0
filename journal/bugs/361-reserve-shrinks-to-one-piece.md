# 361. A bucket's spent reserve comes back as one piece

Status: mended

**Found by** an independent check of the fix of 307.

**Showed as** 503s for good after three restarts, with a ledger of 6 MB and a crawl that kept the bucket at its quota.

**Cause.** The reserve's size came from the upload at hand. So a worker, or a small upload of the ledger, put one piece back and declared it whole.

**Fix.** An empty object, `reserve/size-N`, notes the most pieces that any node has wanted, and the reserve counts as spent until all are back. Workers cannot derive that number, since they need have no access to `ledger/`. Also, an empty mark that fits no longer restarts the 2 s after which a refused snapshot gets the reserve.

That alone failed: the crawl took nothing more, but each restart left its snapshots, since old epochs were deleted only after one more snapshot had been stored. So when a snapshot is refused for want of room, the epochs before the last that is sound in both copies now lose their data.

**Cost.** A listing for each try to refill. After a full bucket, crawls wait until the whole reserve fits, and it does not shrink with the ledger.

**Test.** `TestASpentReserveIsPutBackWholeBeforeAnyPage` in `internal/store`, and `TestRestartsPileUpNoSnapshotsInAStoreThatIsTooFullToCompact` in `internal/ledger/witness`.
