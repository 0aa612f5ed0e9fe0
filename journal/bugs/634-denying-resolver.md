# 634. A resolver that denies every name ends new crawls

Status: open
Still wrong: New crawls on a worker whose resolver denies every name finish empty, with a warning that blames the site.

**Found by** an independent check of the operator's tools.

**Showed as** 5 of 12 crawls that finished empty.

**Cause.** A denied name raises no doubt about the worker.

**Fix.** None has been tried yet.
