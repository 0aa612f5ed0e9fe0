# 2042. A watch can lose links when its backlog is incomplete

Status: partly mended
Still wrong: After a crawl is moved in, a watch does not recover the pending links that a seed's script wrote in that crawl.

**Found by** the work on backlogs, and an independent check of it.

**Cause.** The backlog is then made again from the saved pages of up to 128 runs, which do not have those links.

**Fix.** The loss is no longer silent. A run warns `backlog_incomplete` if it searches an earlier run whose mark is not the backlog's present mark. The links are still not recovered.

**Since then,** a backlog takes back the pages of a crawl that is deleted or moved out, and the next run does not warn: see [205](../205-a-backlog-takes-pages-back.md).

A backlog now also has a twin in the store and a copy in the replica: see [238](../238-backlogs-copies-depths-and-secrets.md).

**Test.** `TestLinksThatASeedsScriptWroteOutlastTheLossOfTheBacklog` in `internal/faulttest` checks the copies, and `TestARunWarnsOnceIfItsBacklogMayBeIncomplete` the warning. `TestLinksThatASeedsScriptWroteFollowTheirCrawlIntoACollection` is expected to fail.
