# 1892. A backlog is fetched under another seed

Status: mended

**Found by** an independent check, which compared the stored backlog with 76ead242. No release had it.

**Showed as** 13 of 20 pages that were asked for without their site's cookie after a seed had been added in front, and that counted for the new seed. A watch with the scope `any` and a `max_depth` also went on fetching a site whose seed had been removed.

**Cause.** An entry had only its seed's number, and went to the first seed if the seeds had changed. The number chooses a request's cookies. Under `any`, every entry lay in every watch's scope, although its depth counted from another seed.

**Fix.** An entry has a digest of its seed's URL, which each run maps to its own numbers. A seed at the page's origin stands in for a seed that the run lacks. See [163](../163-a-stored-backlog.md).

**Test.** `TestABacklogIsFetchedUnderItsOwnSeedAfterTheSeedsAreEdited` and `TestAWatchOfAnyHostLeavesTheBacklogOfASeedThatItDoesNotHave` in `internal/faulttest`.
