# 2290. A crawl at its limit never ends

Status: mended

**Showed as:** 3 of 1,021 random crawls stayed `running` at `max_bytes` or `max_seconds`, also without faults. No release had this.

**Found by** an independent check.

**Cause.** The fix of [2034](2034-seed-added-at-a-limit.md) cleared the frontier's flag for a limit, so that seeds were still read. That flag also says that stopped links stay unfetched. A stopped link that had become a seed was then waited for without end.

**Fix.** The flag is set at every limit again, and the frontier itself reads a short rest of its lists.

**Test.** `TestACrawlEndsAtItsLimitAfterAQueuedLinkHasBecomeASeed` in `internal/partition`.
