# 154. Replaced coordinators serve blocked captures to the public

Status: mended

**Found by** an independent check of the API and the ledger.

**Showed as** a capture that the new coordinators had blocked, and that the old ones' public port went on serving, although their API answered 503.

**Cause.** Only the API and `/healthz` asked whether the store and all workers were lost ([111](111-replaced-coordinators.md)).

**Fix.** The public port asks too, before each answer and during a long one.

**Cost.** No public page is served while the store and all workers are away.

**Test.** `TestCoordinatorsThatHaveLostTheStoreAndAllWorkersShowThePublicNothing` in `internal/faulttest`.
