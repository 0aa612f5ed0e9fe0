# 602. Our own wait for disk cuts or fails healthy files

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** 4 of 10 large files saved cut short, and a file failed on a full disk.

**Cause.** A site that hung up while we read nothing was charged a try, and waits for disk were added up against `host_patience_s`.

**Fix.** A body that ends without proof of being whole within 64 MiB of such a wait is our failure. That costs no try, and never fails a page.

**Cost.** A file that no worker's disk can hold is asked for every five minutes until there is room, or the user excludes it.

**Test.** `TestASiteThatHangsUpWhileWeWaitForDiskIsNotBlamed` in `internal/web/fetch`. `TestAPageThatNoDiskHoldsIsAskedForEverMoreRarelyUntilThereIsRoom` in `internal/partition` replaces a test that demanded the failure.
