# 906. Sound imported records are passed over

Status: open
Still wrong: Sound records of imports are passed over.

**Found by** an independent check of the clients.

**Showed as** follows. Sound records of imports are passed over.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
