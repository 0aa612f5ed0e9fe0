# 308. A folder's marker in a copied bucket blocks the restore

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** coordinators that convened as a cluster without a name, and refused `ledger restore`.

**Cause.** The key `cluster/` passed for a claim.

**Fix.** No listing of a bucket has keys that end in a slash.

**Cost.** None.

**Test.** `TestAFoldersKeyIsNoObject` in `internal/store`.
