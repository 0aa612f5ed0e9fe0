# 4601. One dead third party can stop a divided crawl's rendering for as long as any other part has work

Status: open

**Found by** an independent check of divided crawls.

**Cause.** A page waits for another part's file without a deadline.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4601-dead_script_host_stops_rendering.py` is expected to fail.
