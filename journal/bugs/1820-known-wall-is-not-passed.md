# 1820. A run with only_new does not pass a wall that its collection has

Status: mended

**Found by** a test of walls of consent.

**Shows as** a new story that is saved only as its redirect to `/consent`, without a warning. The site shows its seed to anyone, and sends visitors of other pages to one fixed URL.

**Cause.** The collection has `/consent`, so the run leaves it out. No browser sees the notice, and the run gets no consent. A collection's index does not say that a page was a wall.

**Fix.** `Known.isWall` has each run fetch a notice again. A capture is one if its source reads like a notice, or if its crawl asked again, with consent, for the page that was sent there. The index's rows by URL now keep that page for the targets of redirects.

**Test.** `TestALaterCrawlOfOnlyNewPagesPassesTheWallAgain` in `internal/renderer`.
