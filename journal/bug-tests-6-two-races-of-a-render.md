# tests 6: two races of a render

Both showed in `TestAwkwardPagesConverge` when single threads of the test and its browser were held at random moments, for up to 300 ms. Neither was seen without that.

**A page's late request counted for the next page.** Chromium can report a request after the page's context has been disposed of. The next render took it for its own, and so one crawl could be told to fetch another's URL.
That happened in 6 of 54 runs of three pages that ask again and again, and in none of 69 after the fix. A browser now remembers the frames of its latest renders, and ignores their requests.
`TestALateRequestOfOnePageIsNotTheNextPagesMiss` shows it. An inner frame or a worker whose very first request is late is still not recognised.

**A page's clock ran away.** When a page seems idle and its clock stands still, we order the clock on, and name no new budget. If the old budget had run out while we looked, nothing stopped the clock again.
A page that polls then lived through minutes, and missed URLs that it should never have asked for. The order is no longer given once the budget has run out.
`TestAClockWhoseBudgetHasJustRunOutIsNotOrderedOn` shows it.

**What remains.** A browser that is stopped by a signal or a debugger looks idle, unlike one that waits for a core or a disk. Its clock can then still run away, and a frame can be left too early.
