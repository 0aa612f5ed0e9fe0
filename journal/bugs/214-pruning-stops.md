# 214. Pruning stops, and deleted crawls keep each other

Status: open
Still wrong: Pruning can stop for a whole tenant, and deleted crawls can keep each other for ever.

**Found by** an independent check of collections and schedules.

**Showed as** follows. Pruning stops for a whole tenant, and deleted crawls keep each other for ever.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
