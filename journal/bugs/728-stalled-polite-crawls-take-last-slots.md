# 728. Polite crawls whose sites stall take a worker's last slots

Status: mended

**Found by** an independent check of a fix for [713](713-shares-among-faults.md), which had caused it. No release had it.

**Showed as** healthy crawls that got 70% of their pages, while the sites of another tenant's 30 crawls stalled for 10 s in every 30.

**Cause.** Any crawl whose demand was met could take the slots that are kept for those with few requests open.

**Fix.** That was undone, and a crawl whose requests are overdue no longer goes first. The healthy crawls then got 96% and 100% in two runs. See [entry 140](../140-crawls-that-cannot-be-repaid.md).

**Cost.** Such crawls get two points less in the five seconds after a fault.

**Test.** `TestPoliteCrawlsWhoseSitesStallLeaveAHealthyOneASlot` in `internal/share`.
