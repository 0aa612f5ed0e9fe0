# 2042. A watch can lose links when its backlog is incomplete

Status: partly mended
Still wrong: After a crawl is deleted or moved, or every copy of a backlog is lost, a watch does not recover links that a seed's script wrote, or failures of pruned runs. It can miss a page that it had skipped because a deleted one-off crawl had it. A crawl that is moved in is not searched if it is older than the watch's last run.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which do not have those links.

**Fix.** The loss is no longer silent. A run warns `backlog_incomplete` if it searches an earlier run whose mark is not the backlog's present mark. The links are still not recovered.

**Cost.** The run cannot tell whether anything is missing, so a watch also warns after a harmless deletion or move.

Listing all pages of a crawl that leaves [was tried, and undid deletions](../205-a-backlog-takes-pages-back.md#why-it-was-taken-out).

A backlog now also has a twin in the store and a copy in the replica: see [238](../238-backlogs-copies-depths-and-secrets.md).

**Test.** `TestLinksThatASeedsScriptWroteOutlastTheLossOfTheBacklog` in `internal/faulttest` checks the copies, and `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` the warning. `TestLinksThatASeedsScriptWroteFollowTheirCrawlIntoACollection` and `TestLinksThatASeedsScriptWroteComeBackWhenTheRunThatSavedThemLeaves` are expected to fail.
