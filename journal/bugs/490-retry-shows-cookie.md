# 490. A retry's status shows a site's cookies

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** a session's cookie in `retry.ways`, in a crawl that had only `X-Api-Key` among its headers.

**Cause.** The API showed the whole of a retry's spec.

**Fix.** It shows none of the ways, in any crawl.

**Cost.** None.

**Test.** `TestARetryAsksWithTheCookiesAndTheRefererOfTheOldCrawl` in `internal/coordinator/server`.
