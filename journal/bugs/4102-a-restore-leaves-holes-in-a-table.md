# 4102. A restore in the middle of a call leaves holes

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** 200 with "20000 added" for a table, of which the collection lacked 64 sites. Its coordinator had frozen while the other two restored the ledger from the store.

**Cause.** Each transaction overwrote the call's raft group, so only the last was checked.

**Fix.** A call belongs to the group in which it began, and a transaction in another fails. A table's import then begins again, and compares the whole table with the new ledger. See [410](../410-answers-wait-for-their-tenant.md).

**Cost.** Any other call that spans a bootstrap gets 503, even an upload that had lost nothing.

**Test.** `TestACallDoesNotGoOnAfterABootstrap` in `internal/ledger/backup`, and `TestATableIsWholeAlthoughARestoreHasUndoneItsFirstSteps` in `internal/coordinator/server`. Both force the order of events.
