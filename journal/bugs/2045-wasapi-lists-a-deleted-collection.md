# 2045. WASAPI lists a deleted collection's files for a while

Status: open
Still wrong: After a large collection is deleted, its files leave the tenant's WASAPI list gradually.

**Found by** the work on [pruned runs](../169-marks-of-pruned-runs-retire.md).

**Cause.** A pruned run leaves the list once its mark is back in the ledger. The call that deletes the collection returns up to 4,096 marks, for up to a second. The leader returns the others later.

**Fix.** None was attempted.

**Test.** `TestWASAPIListsNoPrunedRunOnceItsCollectionIsDeleted` in `internal/faulttest` is expected to fail. A slow catalog stands in for a large collection.
