# 488. Another application's id signs the crawl out

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** teasers without a warning, after a sibling's picture had set `PHPSESSID` for the whole domain.

**Cause.** The fix for 845 took any namesake of the same length for a renewal.

**Until format 12.** A neighbour cannot replace a cookie that has a platform's own name. The exchange looks the same for a renewal and for a namesake, so the name is all that we can go by. For these names, and for common ones such as `sid`, the crawl warns `session_ended`.
Three rules without names were weighed, and none was built. Sending both values fails, since PHP and Java take the first and Django the last. Asking the sibling as a stranger tells nothing where one application also gives strangers an id. Asking for a page with each value tells nothing if that page is public, or if a teaser differs from it no more than two of its views do. [Comparing visitors](../146-two-visitors-compared.md) before every later page would get past the first of these. It would triple the requests for as long as pages are public, and sign the crawl out wherever each answer renews the id, which is how a true renewal is met. A browser always takes the new value, so a site with such a namesake signs its own readers out too.

**Its cost.** A true renewal under a platform's name by a sibling's picture is dropped, with that warning.

**Fix.** [Only a seed's host](../161-the-user-decides-about-a-session.md) replaces a cookie of the session. Another's attempt is dropped, and warns whatever the name.

**Test.** `TestOnlyASeedsHostReplacesACookieOfTheSession` and `TestAnotherApplicationsIDDoesNotSignTheCrawlOut` in `internal/web/signin`.
