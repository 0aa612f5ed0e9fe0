# 111. Replaced coordinators go on answering

Status: partly mended
Still wrong: Coordinators that have been replaced, and are cut from the store and their successors, give old answers, also to tokens that have since been deleted.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a confirmed block that was lost, and a deleted token that was accepted, 30 s after a restore elsewhere.

**Cause.** Coordinators that reach neither the store nor their successors learn nothing of them.

**Fix.** The store now fences their changes: none is confirmed. Their reads cannot be mended. They see exactly what coordinators see in an outage of the store, in which crawls must still be shown, started and stopped. A lease from the store would close the API in every long outage.

**Test.** `TestNoChangeIsConfirmedUntilTheStoreHasIt` in `internal/coordinator/server`.
