# 4605. While racks are cut from each other, a divided crawl can stand still

Status: open

**Found by** an independent check of divided crawls.

**Cause.** It was read in the code, and the head of each script has it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4605-root_wanders_between_racks.py` is expected to fail.
