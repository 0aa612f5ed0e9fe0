# 331. A failed repair of the replica is forgotten until the next check

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a damaged copy in the replica, which refused uploads for a moment during the check. No metric showed it, and nothing tried again for a whole `--fixity-period`. When the store then lost the file, 0 of 21 pages were left.

**Cause.** `check` in `coordinator/fixity` only logged the failure.

**Fix.** The fix of 301 mended it: such a failure revokes the crawl's receipts and leaves a debt in the ledger, which shows as lag until it is paid. `verify` counts the object as sound in the store, and not in the replica.

**Cost.** None.

**Test.** `TestARepairOfTheReplicaThatFailsStaysOwed` in `internal/coordinator/upkeep`, which fails without the debt.
