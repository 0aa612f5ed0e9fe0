# 1890. A backlog trusts a run that has been deleted or moved

Status: mended

**Found by** an independent check, which compared the stored backlog with 76ead242. No release had it.

**Showed as** a watch that never fetched 18 of 60 URLs after the user had deleted the run that saved them. A watch whose runs were all moved to another collection, one of them while it ran, never fetched 393 of 400.

**Cause.** A URL left the list when a run had saved it, and nothing brought it back. A run that was moved while it ran got its new collection's mark, so the next run took all earlier runs for searched.

**Fix.** The backlog is doubted when a user deletes a crawl, or moves one in or out. Each watch's next run then searches its earlier runs once, including those that `keep_days` has deleted. A crawl that has left before the leader merges it takes nothing off the list. See [163](../163-a-stored-backlog.md).

**Test.** `TestWhatARunHasSavedOfABacklogIsFetchedAgainOnceTheRunHasLeft`, `TestAWatchKeepsItsBacklogWhenAllItsRunsAreMoved` and `TestALostBacklogIsFoundAgainInPrunedRuns` in `internal/faulttest`.
