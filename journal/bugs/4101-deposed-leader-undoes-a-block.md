# 4101. A deposed leader's log undoes a confirmed block

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a blocked page that was public again. The leader had been cut off, the other two coordinators had lost power, and one of them its disk.

**Cause.** The old leader's log ended in writes that nobody had accepted, which raised its revision to the store's. Bootstrap then guessed from the values that nothing was lacking.

**Fix.** Each object of the backup has a mark that raft committed first, and disks that lack it are restored. See [400](../400-committed-marks.md).

**Cost.** One more write of the ledger for each object.

**Test.** `TestADeposedLeadersLogUndoesNoConfirmedBlock`, `TestALongOutageCostsGoodDisksNoChangeAndLeavesFewMarks` and `TestAnIdleClusterOfFormat14OpensWithoutARestore` in `internal/ledger/backup`.
