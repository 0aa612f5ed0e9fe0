# 4805. `site export` and `site import` wait five minutes for a frozen coordinator, and then fail

Status: open

**Found by** an independent check of the clients.

**Cause.** They do not try the next coordinator while one keeps its connection open.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/commands/4805-site_commands_wait_on_frozen.py` is expected to fail.
