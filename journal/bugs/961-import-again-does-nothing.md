# 961. Importing a file again does nothing, and exits with 0

Status: mended

**Found by** an independent check of the clients.

**Showed as** "finished, 5 captures" for a collection that had none, after that had been deleted and made anew, or the first import had been moved.

**Cause.** The command's key is the file's hash, so the cluster answered with the earlier import. The command took a new key only if that had been deleted.

**Fix.** It also does if that import is no longer in the collection, or was cancelled.

**Cost.** None.

**Test.** `TestAFileWhoseImportHasLeftTheCollectionOrWasCancelledIsImportedAgain` in `internal/cli`.
