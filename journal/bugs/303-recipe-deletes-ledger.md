# 303. The recipe for a bad pair under `ledger/` deletes the whole ledger

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 503 for good, once both copies of the only snapshot had been deleted as the guide said.

**Cause.** Compaction deleted all that lay before the new snapshot.

**Fix.** The snapshot before the last stays, with its changes joined into one object. Keeping them apart would have doubled the objects that each listing returns. A restore uses this spare by itself if later changes prove that it lacks nothing. A missing or damaged spare makes a new snapshot due. The guide no longer promises a minute.

**Cost.** The copy takes up to twice the room, and compaction reads the changes once.

**Test.** `TestTheLossOfBothCopiesOfTheLastSnapshotCostsNothing` in `internal/ledger/witness`. `TestTheStoresCopyIsBoundedAndReadsCostItNothing` now wants exactly two snapshots, under the same bound.
