# 907. `--skip-damaged` has gaps

Status: open
Still wrong: `--skip-damaged` fails for retries, and leaves out sound pages.

**Found by** an independent check of the clients.

**Showed as** follows. `--skip-damaged` fails for retries, and leaves out sound pages.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
