# 1952. A signed-in crawl accepts a notice

Status: mended

**Found by** an independent check.

**Shows as** a request for `/agree` with the user's session. The notice's button is a plain link, or the crawl has `clicks: all`.

**Cause.** A worker follows links whatever the browser makes of them, and `clicks: all` sent all that any click asked for.

**Fix.** A signed-in crawl leaves out links that are named like consent, and warns. The click on a notice's button sends only what the page goes on to show, under any setting.

**Test.** `TestASignedInCrawlAgreesToNothingButTakesItsUsersConsent` in `internal/renderer`.
