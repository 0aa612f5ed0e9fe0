# 610. A retry has another scope or depth than its crawl

Status: partly mended
Still wrong: A retry only approximates the scope of a crawl with more than about 8,000 listed sites, and knows a later, shorter way to only 256 failures.

**Found by** an independent check of the known defects.

**Showed as** retries with 0 of 10 articles, 39 pages too many or too few, or 30 strangers' sites.

**Cause.** The retry guessed its scope from its pages, gave all seeds one depth, and read only the last crawl's failures.

**Fix.** The scope is read from the seeds' records in the archive, up to 256 KiB. Each seed has its own depth. Failures of earlier crawls that no retry has come to are taken too. A shared script has all hosts' pages rendered again. Listed seeds keep to a member's folder.

**Cost.** Planning reads each earlier crawl's index up to three times.

**Test.** `TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes` and `TestARetryOfARetryTakesTheFailuresThatThatNeverCameTo` in `internal/coordinator/server`.
