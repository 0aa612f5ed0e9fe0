# 174. A run that is pruned on a full store comes back without its files

Status: mended

**Found by** a recorded load with old disks during outages of the store.

**Showed as** a listed capture that got a 503 for damage. Its file was missing, and only the replica had it.

**Cause.** On a full store, deletions are carried out before the store has them. That also held for runs that `keep_days` had found spare, which nobody had asked to delete ([382](382-ledger-back-loses-pruned-run.md)). A restore then undid the deletion.

**Fix.** A pruned run waits for a snapshot in a full store too.

**Cost.** `keep_days` makes no room in a store that is too full for the ledger. Deleting a crawl does.

**Test.** `TestAFullStoreErasesNoPrunedRunThatARestoreCouldBringBack` in `internal/faulttest`.
