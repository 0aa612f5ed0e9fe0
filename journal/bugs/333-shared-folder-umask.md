# 333. A worker with the umask 077 saves pages in a shared folder that other users' nodes cannot read

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a crawl that finished with 21 saved pages, whose download failed.

**Cause.** A file's mode was left to the umask. So was a directory's, under a root that its group may only read.

**Fix.** Each file gets the mode 0640 before it has a name, and each directory what the root gives its group.

**Cost.** One system call for each upload.

**Test.** `TestWhatAGroupMayDoInAFolderDoesNotDependOnTheUmask` in `internal/store`.
