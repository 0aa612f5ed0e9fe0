# 104. A coordinator that rejoins drops its good log too soon

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a lost block, after a power failure and the loss of one other disk.

**Cause.** `join` replaced the log by an empty one as soon as the member was admitted.

**Fix.** The guard's record names the identity before the learner until that has caught up, and a convening reads that one's log.

**Cost.** The disk holds both logs meanwhile, as it does in a convening.

**Test.** `TestALearnerKeepsItsOldLogUntilItHasCaughtUp` in `internal/ledger/member`.
