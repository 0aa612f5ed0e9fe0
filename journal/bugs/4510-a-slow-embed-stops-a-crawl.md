# 4510. A slow third party can stop a crawl at its own site for 6 to 12 s at a time

Status: open

**Found by** an independent check of the system's limits.

**Cause.** It was read in the code, and the head of each script has it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4510-slow_embeds_stop_a_crawls_own_site.py` is expected to fail.
