# 2045. WASAPI lists a deleted collection's files for a while

Status: mended

**Showed as** this. After a large collection is deleted, its files leave the tenant's WASAPI list gradually.

**Found by** the work on [pruned runs](../169-marks-of-pruned-runs-retire.md).

**Cause.** A pruned run leaves the list once its mark is back in the ledger. The call that deletes the collection returns up to 4,096 marks, for up to a second. The leader returns the others later.

**Fix.** A tenant's list itself leaves out the runs whose marks the catalog still has under a deleted collection. Beyond 16,384 such runs the list answers 503 until the leader has caught up, since each run takes memory.

**Test.** `TestWASAPIListsNoPrunedRunOnceItsCollectionIsDeleted` in `internal/faulttest`.
