# 2694. A notice about cookies is compared with the page behind it

Status: mended

**Found by** an independent check of changes.

**Shows as** changes between a page's text and "We use cookies", and no change for a real edit, when two crawls meet a site's wall at different pages.

**Cause.** The page behind a notice is another request than the plain page. But once a crawl has the cookie, its plain requests get that same page.

**Fix.** Both are one history, and a notice is passed over if its crawl got the page behind it.

**Test.** `TestAPageDoesNotChangeBecauseOnlySomeCrawlsMeetItsNotice` in `internal/renderer`.
