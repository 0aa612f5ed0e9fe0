# 216. Pages are out of order, and redirects lose fragments

Status: partly mended
Still wrong: A collection's pages are not listed newest first.

**Found by** an independent check of collections and schedules.

**Showed as** follows. Pages are not listed newest first, and public redirects lose their fragments.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** Public redirects keep their fragments.

**Test.** Its script in `lab/bugs` is expected to fail.
