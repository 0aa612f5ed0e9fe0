# 905. Imported revisits replay wrongly

Status: open
Still wrong: Imported revisits answer 404, show the wrong version, or are empty in downloads.

**Found by** an independent check of the clients.

**Showed as** follows. Imported revisits answer 404, show the wrong version, or are empty in downloads.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
