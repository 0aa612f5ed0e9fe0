# 373. Damage that a public link meets is neither reported nor repaired

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a link that gave 503 for 90 s beside a sound replica, with no warning and `crawls_damaged` at 0.

**Cause.** The public origin's manifests had no reporter of damage.

**Fix.** It has the API's, which is now the catalog's.

**Cost.** None.

**Test.** `TestContractOfPublicLinks/damage_is_reported` in `lab/e2e`.
