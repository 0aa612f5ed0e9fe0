# 2042. A watch can lose links when its backlog is incomplete

Status: partly mended
Still wrong: After a backlog is lost, or a crawl is moved in, a watch does not recover links that a seed's script wrote, or failures of pruned runs. The backlog has no replica. A crawl that is moved in is not searched if it is older than the watch's last run.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which do not have those links.

**Fix.** The loss is no longer silent. A run warns `backlog_incomplete` if it searches an earlier run whose mark is not the backlog's present mark. The links are still not recovered.

**Since then,** a backlog takes back the pages of a crawl that is deleted or moved out, and the next run does not warn: see [205](../205-a-backlog-takes-pages-back.md).

**Test.** `TestLinksThatASeedsScriptWroteOutlastTheLossOfTheBacklog` in `internal/faulttest` is expected to fail. `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` checks the warning. No test shows the loss of a pruned run's failures, or of an older crawl's links.
