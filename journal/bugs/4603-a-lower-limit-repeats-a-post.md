# 4603. Lowering a divided crawl's `max_pages` can send an open POST twice

Status: open

**Found by** an independent check of divided crawls.

**Cause.** It was read in the code, and the head of each script has it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4603-lowered_max_pages_repeats_posts.py` is expected to fail.
