# 140. An unreadable copy of the ledger's last object keeps good disks from convening

Status: refuted

**Found by** a reading of the code.

**Showed as** nothing: it was only suspected, together with a deposed leader's disk that wins.

**Cause.** Coordinators read that object only if their disks never heard that it was stored, and either copy will do. They wait only while no copy is sound and one may yet be read. That is needed, since their disks may end in a deposed leader's writes, and the object may have a change that was confirmed. Once both copies are known to be lost they go on.

**Fix.** None is needed.

**Cost.** None.

**Test.** `TestALongerHistoryDoesNotWinWhileTheOnlySoundCopyCannotBeRead`, `TestALongerHistoryDoesNotWinOverASingleLaterObject` and `TestNoSingleObjectIsNeededForARestore` in `internal/ledger/witness`.
