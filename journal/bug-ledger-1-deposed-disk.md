# ledger 1: a deposed leader's disk won over the store's last object

**How it showed.** Found by reading. A leader is cut off with writes that nobody accepted. The others commit, the store witnesses that in one object, and users see it. If the others then lose
their disks before a second object is stored, the ledger went on from the deposed leader's disk: a count fell, a cancel was undone, or a new crawl was gone.

**Cause.** The disk's own writes gave it as many revisions as the store had, and only a second object would have shown that it had missed an announcement.

**Fix.** If the disk never heard of the store's last object, the coordinators read that and compare it with the ledger (`rules.Lacks`). They restore if the ledger cannot have followed from it.
Doubt counts for the disks, since good ones may hold writes that the store never got. So a deposed leader that wrote the very same key can still win, unless it is a crawl's record or head.

**Tests.** `TestALongerHistoryDoesNotWinOverASingleLaterObject`, and `TestGoodDisksWinOverAnObjectThatWasStoredAndNeverAnnounced` for the other side.

**Cost.** At most one more read when the coordinators convene.

**A later fix.** The comparison is left out if the object is lost, since nothing could be restored from it. An independent check found that one lost copy was enough for that, if the other could not be read just then.
The deposed leader's disk then won, and a count fell. The coordinators now wait for the other copy (`TestALongerHistoryDoesNotWinWhileTheOnlySoundCopyCannotBeRead`).

**That fix was checked independently** in 72 simulated runs, on good disks and on a deposed leader's. Each copy was sound, damaged, missing, failing for 15 s, hanging for 15 s, or unreadable for good. A count fell only if both copies were lost.
It has a cost. If one copy is lost and the other can never be read, even good disks wait, until that copy is removed.
