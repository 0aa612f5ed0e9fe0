# 308. A folder's marker in a copied bucket blocks the restore

Status: open
Still wrong: A bucket with a key for each folder cannot be restored.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** The key `cluster/` passes for a claim.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
