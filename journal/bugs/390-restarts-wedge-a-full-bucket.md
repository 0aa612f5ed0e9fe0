# 390. Restarts on a full bucket leave no room for the ledger

Status: mended

**Found by** an independent check of the fixes for [361](361-reserve-shrinks-to-one-piece.md) and [363](363-full-bucket-drops-the-spare.md).

**Showed as** 503 for every change, and a deletion that freed nothing, after one to twelve restarts on a bucket that was within its reserve. It also showed on Ceph.

**Cause.** A snapshot that was refused often left one of its two copies, and each try left another. Room was made only by whole epochs, and not at all for an epoch that ended in such a half. So the copy outgrew the three pairs for which the reserve is sized.

Two more faults let the reserve drain. Any small upload that fitted restarted the 2 s after which a snapshot gets the reserve, so changes could take it while compaction never did. And a worker that was not refused in those 2 s never learned that the reserve was spent.

**Fix.** Whenever any of the witness's objects is refused, it keeps the last two whole snapshots, in whichever epochs they are, and what follows them. It reads those first. Halves go too, except the very last snapshot, which a restore would use. It then tries again the copy that was refused.

Deleting one's own half at once would be simpler, but is wrong: two coordinators may store the same name, and each delete one copy of a snapshot that a third has announced.

A refusal now counts until an upload as large has fitted, or for a minute. A node that uploads looks every 2 s whether the reserve is spent.

**Cost.** A listing for each refused object of the ledger, and one small request in 2 s for each node that uploads to a bucket.

**Test.** `TestRoomForOneMoreSnapshotOutlastsAnyNumberOfRestarts` and `TestAFullStoreKeepsASoundSpareWhateverFollowsIt` in `internal/ledger/witness`, and `TestASnapshotGetsTheReserveAlthoughSmallerObjectsStillFit` in `internal/store`. `TestRestartsPileUpNoSnapshotsInAStoreThatIsTooFullToCompact` wants exactly two snapshots again. It had been loosened because it failed one run in four, which was this bug. It passed 500 of 500.
