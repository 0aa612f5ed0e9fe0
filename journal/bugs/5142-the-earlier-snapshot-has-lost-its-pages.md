# 5142. The ledger's snapshot before the last has lost its pages

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a crawl that was paused for `damaged_state` and gave no page. Both copies of the last snapshot and of the changes before it had gone bad, and had been moved out as the manual says.

**Cause.** Garbage waited only for the last snapshot ([330](330-ledger-back-loses-old-pages.md)). The one before it still named packs that had been collected.

**Fix.** The firm revision is that of the snapshot which is kept as the second copy.

**Cost.** Garbage waits for one more snapshot. So that it still goes within five minutes, a large ledger is copied every 2.5 minutes in place of 5.

**Test.** `TestGarbageStaysWhileTheSnapshotBeforeTheLastNeedsIt` in `internal/ledger/backup`.
