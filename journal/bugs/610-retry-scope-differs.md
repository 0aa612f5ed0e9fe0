# 610. A retry has another scope or depth than its crawl

Status: partly mended
Still wrong: A retry only approximates the scope of a crawl with more than about 8,000 listed sites, and can go deeper than `max_depth` if over 256 failures had a later, shorter way.

**Found by** an independent check of the known defects.

**Showed as** retries with 0 of 10 articles, 39 pages too many or too few, or 30 strangers' sites.

**Cause.** The retry guessed its scope from its pages, gave all seeds one depth, and read only the last crawl's failures.

**Fix.** The scope is read from the seeds' records in the archive, up to 256 KiB. Each seed has its own depth. Failures of earlier crawls that no retry has come to are taken too. A shared script has all hosts' pages rendered again. Listed seeds keep to a member's folder.
The ledger has room for the shorter ways to 256 failures. The others share the least depth among them, so that the retry fetches too much and not too little. An exact scope for long lists would need the old crawl's lists, which are deleted when it ends. That is not built.

**Cost.** Planning reads each earlier crawl's index up to three times.

**Test.** `TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes` and `TestARetryOfARetryTakesTheFailuresThatThatNeverCameTo` in `internal/coordinator/server`. `TestARetryHasTheScopeOfALongList` is expected to fail.
