# 211. A thinned run's release cannot be changed

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. A thinned run's release can be neither given nor taken back.

**Cause.** A release was refused for a crawl that pruning had deleted.

**Fix.** A release can be given and taken back for as long as the run has captures.

**Test.** The scripts that showed it pass. It has no Go test yet.
