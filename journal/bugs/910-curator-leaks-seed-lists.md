# 910. A curator uses up seed lists

Status: open
Still wrong: A curator's commands use up the tenant's seed lists.

**Found by** an independent check of the clients.

**Showed as** follows. A curator's commands use up the tenant's seed lists.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
