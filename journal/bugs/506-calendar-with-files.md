# 506. An empty calendar with a file for each month never ends

Status: open
Still wrong: An empty calendar with a PDF for each month is followed until a limit ends the crawl.

**Found by** an independent check of ordinary sites.

**Showed as** a crawl that still ran at 10,000 URLs.

**Cause.** `judgeFile` counts any file with new bytes as a find.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
