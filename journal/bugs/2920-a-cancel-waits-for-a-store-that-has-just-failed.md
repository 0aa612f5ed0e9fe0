# 2920. A cancel waits 6 s for a store that has just failed

Status: mended

**Found by** an independent check, which ran `lab/promises` with every crawl divided into three parts. Promise 78 broke.

**Showed as** a cancel without an answer in 4 s. The store had failed 0.15 s before it.

**Cause.** The cancel of a divided or large crawl waits up to 6 s for the crawl's last commits. It asked only once, at its start, whether the store was away, and workers report that only after some seconds.

**Fix.** The cancel asks throughout its wait, and also goes by the ledger's own backup, which shows an outage within a second.

**Test.** `TestADividedCrawlIsCancelledPromptlyJustAfterTheStoreHasFailed` in `internal/faulttest`.
