# 307. After a disk or bucket has filled, nothing starts

Status: open
Still wrong: A cluster whose bucket, or whose coordinators' disk, is full does not start again until room is made, and `fairshare crawl` dies on a full disk.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** Convening writes to the coordinator's disk and to the store, and only a folder store keeps a reserve.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
