# 866. A seed's redirects crowd out its cookies without a warning

Status: mended

**Found by** a test that passes each bound of `docs/crawling.md`.

**Showed as** a crawl that lacked a page and had no warning. Its seed set 5 KB of cookies, and the target of its redirect 4 KB more.

**Cause.** Only each response was measured against the 8 KiB that a site may have. The jar dropped the oldest of their sum silently.

**Fix.** The jar reports that, and the crawl warns `cookies_forgotten`.

**Cost.** None.

**Test.** `TestWithinEachBoundACrawlIsWholeAndBeyondItTheCrawlWarns` in `lab/e2e`.
