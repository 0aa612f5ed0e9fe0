# 5102. A lowered `max_depth` does not stop queued links

Status: open

**Found by** an independent check of crawling under load.

**Showed as** 34 pages of depth 2 that were fetched after a `PATCH` to `max_depth` 1 had been confirmed.

**Cause.** Only the scope judges depth, when a link is found. `permits.check` does not.

**Why it is not simply checked there.** A queued link has the depth of its first way. A crawl that had no `max_depth` has not recorded shorter ways, so the check could drop a page that the new limit allows.
A dropped link must also return when a shorter way turns up, or the limit is raised again. Fetching too much is the safer fault. Nothing was built.

**Test.** `lab/bugs/scripts/known/5102-lowered_max_depth_is_not_obeyed.py`.
