# 1820. A run with only_new does not pass a wall that its collection has

Status: open

**Found by** a test of walls of consent.

**Shows as** a new story that is saved only as its redirect to `/consent`, without a warning. The site shows its seed to anyone, and sends visitors of other pages to one fixed URL.

**Cause.** The collection has `/consent`, so the run leaves it out. No browser sees the notice, and the run gets no consent. A collection's index does not say that a page was a wall.

**Remedy.** Fetch a temporary redirect's target again if the crawl that saved it has agreed to a wall. That needs a mark in that crawl's head.

**Test.** `TestALaterCrawlOfOnlyNewPagesPassesTheWallAgain` in `internal/renderer`.
