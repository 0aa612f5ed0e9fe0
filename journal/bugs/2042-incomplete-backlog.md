# 2042. A watch can lose links when its backlog is incomplete

Status: partly mended
Still wrong: A watch does not get the pending seeds of a crawl that is moved in. If that crawl has none of the watch's seeds, the watch does not search its retries, or its pages outside the scope and the seeds' domains. Only the last 128 such crawls are searched. A search of earlier crawls misses the links that scripts wrote on inner pages before the last eight runs, and on seeds before format 14. A lost backlog also takes the failures of pruned runs. A page that the watch had skipped for a crawl which then leaves can be lost if it has no claim: from before format 14, beyond the bounds of claims, or after the first run that skipped it has been deleted.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which share a seed with the watch.

**Fix.** A link that leaves the backlog, or that a run skips for another crawl's sake, stays as a *claim*. It is listed again when that crawl is deleted or moved out: see [275](../275-a-backlog-keeps-claims.md). A backlog also has a twin in the store and a copy in the replica: see [238](../238-backlogs-copies-depths-and-secrets.md).

For the cases that are left, a run still searches the earlier runs, and warns `backlog_incomplete`. The search also reads the links that a seed's scripts wrote: see [293](../293-what-else-scripts-add.md). A backlog also names the crawls that were moved in, and the run searches those, whatever their seeds: see [342](../342-a-backlog-names-its-arrivals.md).

A crawl that is moved in was once reported to be passed over if it is older than the watch's last run. `TestAWatchSearchesACrawlThatIsMovedInAndOlderThanItsRuns` does not show that, after 1 or 12 runs.

A watch's first run warns too, if a crawl that was moved in had been cut short. Storing each cut crawl's pending URLs as the last record of its WARC would mend the rest, and has not been built. A cancelled crawl has no holder that could write the record, and a backlog has no entries for seeds.

**Cost.** The run cannot tell whether anything is missing, so a watch also warns after a harmless deletion or move.

**Test.** `TestLinksThatASeedsScriptWroteComeBackWhenTheRunThatSavedThemLeaves`, `TestAShallowWatchKeepsItsPagesWhenADeeperCrawlIsDeleted`, `TestAWatchDoesNotFetchAgainWhatOnlyDeletedRunsKnewOf` and `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` in `internal/faulttest`. `TestLinksThatASeedsScriptWroteFollowTheirCrawlIntoACollection` and `TestLinksThatASeedsScriptWroteOutlastTheLossOfEveryCopyOfTheBacklog` show the search. So do `TestAWatchGetsWhatACrawlOfOtherSeedsHadLeftPendingBeforeItWasMovedIn` and `TestAWatchTakesNothingFromACrawlThatHasLeftAgainOrLiesOutsideItsScope`. `TestAWatchGetsThePendingSeedsOfACrawlThatIsMovedIn` is expected to fail.
