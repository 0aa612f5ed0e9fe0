# 4511. Many new crawls at one address start late, without a position

Status: open

**Found by** an independent check of the system's limits.

**How it shows.** 150 such crawls took 13 s.

**Cause.** An address begins with few connections, and a crawl that waits for it has no place in any queue.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4511-a_burst_at_one_address_starts_late.py` is expected to fail.
