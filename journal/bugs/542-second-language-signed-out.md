# 542. A members' site loses its second language

Status: mended

**Found by** an independent check of the fix for bug 502.

**Showed as** each `?lang=fr` saved as a redirect to `/login`, without a warning.

**Cause.** Such a link gets nothing of the session, and any redirect within the host was excused.

**Until format 12.** The crawl warns unless the redirect leads back, also if it is signed in by a `Cookie` header. A seed does get the session.
A link that turns a stranger away, and gives them nothing by which to remember a choice, is asked for with the session, when no other page is left. A site that stores a language mostly does so for strangers too.
The others still go signed out. A page and a switch answer alike until the link is sent with the session, and by then a switch has changed it for every later run. Switching back would take the earlier language and its link, which no site need show.
In d24cc92f the link got the session unless a stranger who had followed it was then [shown something else](../146-two-visitors-compared.md). That saved these pages, and was undone: a site that stores the language only for members shows strangers the same, and its user's account ended in French without a warning.

**Its cost.** A site that stores the choice only for members has its user's language switched at the crawl's end, as bug 502 says.

**Fix.** [The user decides](../161-the-user-decides-about-a-session.md): such a link is left out with a warning, and `include` lets it in, signed in.

**Test.** `TestASignedInCrawlLeavesASwitchOutUntilItIsIncluded` in `lab/e2e`.
