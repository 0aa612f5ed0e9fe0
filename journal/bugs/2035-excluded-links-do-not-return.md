# 2035. Links that were excluded while queued do not return

Status: mended

**Showed as:** Links that were already queued when an exclusion was added do not return when it is lifted. The crawl warns `excluded_for_good`.

**Found by** the work on [limits](../166-limits-stop-only-links.md).

**Cause.** Such links are not kept, because users exclude a trap to be rid of millions of them.

**Fix.** Every URL that is excluded in the queue now waits where excluded seeds did, which takes no memory. `excluded_for_good` remains for the links that an earlier format has dropped.

**Cost.** The links of an excluded trap stay in the stored frontier until the crawl ends, and each lift has them matched again.

**Test.** `TestAQueuedLinkReturnsWhenItsExclusionIsLifted` and `TestWhatWasExcludedInTheQueueIsSavedOnceAfterALift` in `internal/partition`.
