# 5180. A watch misses the pages behind a wider scope if nothing was pending

Status: mended

**Found by** an independent check of the fix of [4204](4204-a-watch-forgets-a-shorter-way.md).

**Showed as** a page that no run saved. A run's `max_depth` had been raised just before it ended at `max_pages`, with no URL pending.

**Cause.** The run was marked as unlisted, but the next run searches only the pages of runs that were cut short. This one had saved all that it had discovered.

**Fix.** Such a run has a mark of its own, `wire.PartlyListed`, and counts as cut short. What a worker has cached of a run from before its mark is made again.

**Cost.** None beyond the search.

**Test.** `TestAWatchFollowsWhatAWiderScopeAddedToARunThatLeftNothingPending` in `internal/faulttest`.
