# 111. Replaced coordinators go on answering

Status: partly mended
Still wrong: Coordinators that have been replaced, are cut from the store and their successors, and still have a worker, give old answers, also to tokens that have since been deleted. Without a worker they do so for 15 s.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a confirmed block that was lost, and a deleted token that was accepted, 30 s after a restore elsewhere.

**Cause.** Coordinators that reach neither the store nor their successors learn nothing of them.

**Fix.** The store fences their changes: none is confirmed. And a coordinator that has heard from neither the store nor any worker for 15 s answers users with 503, until one of them is back. One that has never had a worker goes on.

The rest cannot be mended. A set that still has a worker gets exactly the same messages as one in an outage of the store. That one has capacity, so the brief wants it to start new crawls. A lease from the store would break that in every long outage.

**Cost.** The API closes while the store and all workers are away. Metrics are still served.

**Test.** `TestNoChangeIsConfirmedUntilTheStoreHasIt` in `internal/coordinator/server`, and `TestASetThatHasLostTheStoreAndAllWorkersAnswersNoUserUntilEitherIsBack` in `internal/ledger/witness`. `TestASetThatWasReplacedWhileItKeptAWorkerShowsNothingStale` there is expected to fail.
