# 908. Commands wait on a dead coordinator

Status: open
Still wrong: Commands wait on a frozen coordinator or a dead connection.

**Found by** an independent check of the clients.

**Showed as** follows. Commands wait on a frozen coordinator or a dead connection.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
