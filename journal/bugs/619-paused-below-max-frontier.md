# 619. A crawl is paused while it shows fewer pending URLs than `max_frontier`

Status: mended

**Found by** an independent check of limits.

**Showed as** a pause with 191 of 200 pending, and another at each resumption.

**Cause.** The limit counted the targets of held redirects, which `discovered` leaves out since they may be checks of cookies.

**Fix.** The limit leaves them out too.

**Cost.** None.

**Test.** `TestACrawlIsPausedOnlyIfItShowsMorePendingThanMaxFrontier` in `internal/partition`.
