# 2042. A watch can lose links when its backlog is incomplete

Status: partly mended
Still wrong: A watch does not recover the links that a seed's script wrote if their crawl is moved in, or if every copy of the backlog is lost. A lost backlog also takes the failures of pruned runs. After a deletion or a move out, the same holds for links that have no claim: those from before format 14, and those beyond the bounds of claims.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which do not have those links.

**Fix.** A link that leaves the backlog, or that a run skips for another crawl's sake, stays as a *claim*. It is listed again when that crawl is deleted or moved out: see [275](../275-a-backlog-keeps-claims.md). A backlog also has a twin in the store and a copy in the replica: see [238](../238-backlogs-copies-depths-and-secrets.md).

For the cases that are left, a run still searches the earlier runs, and warns `backlog_incomplete`.

A crawl that is moved in was once reported to be passed over if it is older than the watch's last run. `TestAWatchSearchesACrawlThatIsMovedInAndOlderThanItsRuns` does not show that, after 1 or 12 runs.

**Cost.** The run cannot tell whether anything is missing, so a watch also warns after a harmless deletion or move.

**Test.** `TestLinksThatASeedsScriptWroteComeBackWhenTheRunThatSavedThemLeaves`, `TestAShallowWatchKeepsItsPagesWhenADeeperCrawlIsDeleted`, `TestAWatchDoesNotFetchAgainWhatOnlyDeletedRunsKnewOf` and `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` in `internal/faulttest`. `TestLinksThatASeedsScriptWroteFollowTheirCrawlIntoACollection` is expected to fail.
