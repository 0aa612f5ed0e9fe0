# 5122. With `--parts`, a list without any file is a success

Status: mended

**Found by** an independent check of the clients.

**Showed as** four finished imports and the status 0, for a wrong collection's number.

**Cause.** A part may have no file of its own, so parts did not check.

**Fix.** A part counts the other parts' files too.

**Cost.** None.

**Test.** `TestAnEmptyListPausesEachPart` in `internal/faulttest`.
