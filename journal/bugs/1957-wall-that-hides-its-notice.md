# 1957. A wall whose script hides its notice is not passed

Status: mended

**Found by** an independent check, with the library vanilla-cookieconsent.

**Shows as** a crawl that has only the notice, and no warning. The server checks the cookie, and a library draws the notice unless it finds that cookie.

**Cause.** After the reload the browser got the archived notice, whose script now drew nothing. A notice that was gone counted as a banner.

**Fix.** The crawl also asks again if the page shows next to nothing after the reload.

**Test.** The wall `library` of `TestACrawlPassesAWallOrGivesAdviceThatDoes` in `internal/renderer`.
