# 911. Lookups differ from pywb's

Status: open
Still wrong: Lookups and keys differ from pywb's.

**Found by** an independent check of the clients.

**Showed as** follows. Lookups and keys differ from pywb's.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
