# 2034. A seed that is added at a limit is not counted as pending

Status: open
Still wrong: A seed that is added once a crawl has reached `max_seconds` is warned of, but is not in `pending`.

**Found by** the work on [limits](../166-limits-stop-only-links.md), and confirmed by an independent check.

**Cause.** Added seeds lie in a list, which a crawl at its limit no longer reads. `stoppedLinks` counts unread seeds for the warning, but `discovered` does not, since they may be known URLs.

**Fix.** None was attempted.

**Test.** `TestASeedThatIsAddedAtMaxSecondsIsPending` in `internal/partition` is expected to fail.
