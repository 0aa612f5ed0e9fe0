# 4407. A script sets a cookie and forwards, and the crawl saves no page

Status: mended

**Found by** an independent check of capture.

**Showed as** 0 of 5 pages, and a crawl of the hosting provider's site in their place.

**Cause.** Only a click handed cookies to the crawl. The forward was followed without its cookie, until the check gave up and sent the seed elsewhere.

**Fix.** A page that shows next to nothing, sets a cookie and comes back to its own address is passed like a wall of consent. So is one that reloads, or returns to the page that had redirected to it. A seed's cookies also go with its forward within the site. A page that goes on to a shorter address, as `/a?l=cy` does to `/a`, gives the crawl nothing. A check that does not give way warns `consent_wall`, and moves no seed.

**Cost.** One more request for the page that met the check.

**Test.** `TestACheckThatSetsACookieByScriptIsPassed` and `TestAChoiceThatAScriptKeepsInACookieReachesNoOtherPage`, in Chromium.
