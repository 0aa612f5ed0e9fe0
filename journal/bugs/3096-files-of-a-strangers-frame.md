# 3096. Another site's frame brings its linked files if it redirects

Status: partly mended
Still wrong: A saved frame that is read again still brings the files that it links to.

**Found by** an independent check with random sites, in one of 355 crawls.

**Showed as** a picture outside the scope. The seed had a frame at another host, which redirected within that host to a page with a link to the picture.

**Cause.** An embed counts as one of the crawl's own pages if it lies at the host of its `Via`. After a redirect, `Via` is the URL that redirected, and no longer the page.

**Fix.** Such a redirect now carries the flag `Stranger`, unless it comes from one of the crawl's own pages.

Records do not keep flags. Without a flag, we could take every redirected frame outside the scope for a stranger's. But a site's own `/viewer`, which redirects to `/viewer/` beside the seed's folder, would then lose its files. So in doubt the crawl fetches.

**Test.** `TestAFrameThatRedirectsWithinItsHostIsAsMuchTheCrawlsOwnAsBefore` in `internal/crawl`. `TestAnotherSitesFrameBringsNoLinkedFilesWhenItIsReadAgain` is expected to fail.
