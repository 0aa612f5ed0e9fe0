# 382. Taking the ledger back loses pages that `keep_days` has just pruned

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a run that came back without objects, after the recipe for two bad copies had undone the later run that repeated it.

**Cause.** A deleted crawl's folder was erased as soon as the store had the deletion. That is right only if a user has asked for it.

**Fix.** A pruned run's folder waits like other garbage, until a snapshot has its deletion. At first it did not in a full store, which was bug [174](174-full-store-purges-pruned-run.md).

**Cost.** Its room comes up to five minutes later.

**Test.** `TestAPrunedRunIsErasedOnlyOnceASnapshotHasTheRunThatRepeatsIt` in `internal/faulttest`.
