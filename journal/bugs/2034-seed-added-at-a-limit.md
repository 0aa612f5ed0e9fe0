# 2034. A seed that is added at a limit is not counted as pending

Status: mended

**Showed as:** A seed that is added once a crawl has reached `max_seconds` is warned of, but is not in `pending`.

**Found by** the work on [limits](../166-limits-stop-only-links.md), and confirmed by an independent check.

**Cause.** Added seeds lie in a list, which a crawl at its limit no longer reads. `stoppedLinks` counts unread seeds for the warning, but `discovered` does not, since they may be known URLs.

**Fix.** A crawl at its limit still reads its lists if no more than 10,000 seeds are unread. Those seeds are then stopped like links, so they are pending, and known URLs are not counted twice. Beyond that number they stay unread, as [the limits](../../docs/limits.md#crawls-that-end-early) say of long lists.

**Test.** `TestASeedThatIsAddedAtMaxSecondsIsPending` in `internal/partition`.
