# 335. A seed list can take its tenant far beyond `max_bytes`

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a list of 38 MB that got 201 from a tenant with a `max_bytes` of 1 MB.

**Cause.** The quota, and the fixed 2 GiB, were checked only while the list had no bytes.

**Fix.** Both are checked before each part is stored, and in the transaction that completes the list, which conflicts with the tenant's other lists. A repeat that finds no room, since its first try has taken it, still gets the first one's answer.

**Cost.** None.

**Test.** `TestASeedListMustFitIntoItsTenantsRoomAndItsRepeatNeedNot` in `internal/coordinator/server`, and `TestSeedListsThatAreCompletedTogetherShareTheirTenantsRoom` in `internal/ledger/rules`.
