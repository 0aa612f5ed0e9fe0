# 2035. Links that were excluded while queued do not return

Status: open
Still wrong: Links that were already queued when an exclusion was added do not return when it is lifted. The crawl warns `excluded_for_good`.

**Found by** the work on [limits](../166-limits-stop-only-links.md).

**Cause.** Such links are not kept, because users exclude a trap to be rid of millions of them.

**Fix.** None was attempted.

**Test.** `TestAQueuedLinkReturnsWhenItsExclusionIsLifted` in `internal/partition` is expected to fail.
