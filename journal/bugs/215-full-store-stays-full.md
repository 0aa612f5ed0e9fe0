# 215. Deleting frees no room

Status: open
Still wrong: Deleting frees no room on a full store while a crawl of that collection waits for room.

**Found by** an independent check of collections and schedules.

**Showed as** follows. Deleting frees no room on a full store while a crawl of that collection waits for room.

**Cause.** The docstring of each of its scripts names the code.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
