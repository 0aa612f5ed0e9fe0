# 206. A retry that overlaps a move stays public

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. A retry that overlaps a move stays in the public collection.

**Cause.** A move took its retries in separate transactions.

**Fix.** A move takes its retries in one transaction, and a retry follows a crawl that moves while it is planned.

**Test.** The scripts that showed it pass. It has no Go test yet.
