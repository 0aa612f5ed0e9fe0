# 610. A retry has another scope or depth than its crawl

Status: mended

**Found by** an independent check of the known defects.

**Showed as** retries with 0 of 10 articles, 39 pages too many or too few, or 30 strangers' sites.

**Cause.** The retry guessed its scope from its pages, gave all seeds one depth, and read only the last crawl's failures.

**Fix.** The scope is read from the seeds' records in the archive. Beyond 256 KiB it follows the retry's seeds in their list, and the frontier keeps it as it does for any list. Each seed has its own depth. Failures of earlier crawls that no retry has come to are taken too. A shared script has all hosts' pages rendered again. Listed seeds keep to a member's folder.
The ledger has room for the shorter ways to 256 failures. If there were more, the retry finds them by a survey of the old archive ([entry 148](../148-retries-pass-through.md)).

**Cost.** Planning reads each earlier crawl's index up to five times.

**Test.** `TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes` and `TestARetryOfARetryTakesTheFailuresThatThatNeverCameTo` in `internal/coordinator/server`. There too, `TestARetryHasTheScopeOfALongList` and `TestARetryHasTheDepthOfEachOfManyFailuresWithLaterWays`.
