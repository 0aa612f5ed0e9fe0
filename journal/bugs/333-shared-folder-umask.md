# 333. A worker with the umask 077 saves pages in a shared folder that other users' nodes cannot read

Status: open
Still wrong: A worker with the umask 077 saves pages in a shared folder that other users' nodes cannot read.

**Found by** an independent check of the operator's tools.

**Showed as** follows. A worker with the umask 077 writes files of mode 0600. The crawl is finished with 21 saved, and its download fails.

**Cause.** `store/folder.go`, `write`, leaves the mode to the umask, although `makeDir` sets directories' "whatever the umask".

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
