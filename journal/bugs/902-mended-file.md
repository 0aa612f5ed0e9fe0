# 902. A mended file is never imported

Status: mended

**Found by** an independent check of the clients.

**Showed as** exit code 0, and the old import, for a file that had been restored from a backup with the same size and time.

**Cause.** The command made an upload's key from the file's path, size and time.

**Fix.** The key is made from the content alone, so a copy in another folder is also imported only once.

**Cost.** Each file is read once more.

**Test.** `TestAnUploadIsKnownByItsContent` in `internal/cli`.
