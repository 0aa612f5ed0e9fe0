# 332. A backup by WASAPI silently lacks imported ARC files, and all that follows a break in an imported WARC

Status: open
Still wrong: A backup by WASAPI silently lacks imported ARC files, and all that follows a break in an imported WARC.

**Found by** an independent check of the clients.

**Showed as** follows. The guide says "To keep only the archives, use WASAPI". That backup lacks imported ARC files and all after a WARC's break, which the cluster does keep, and the list ends with `next: null` and no `damaged`.

**Cause.** `Catalog.filesOf` (catalog/files.go) lists only the sealed copy of indexed records.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
