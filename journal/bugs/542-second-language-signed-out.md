# 542. A members' site loses its second language

Status: partly mended
Still wrong: A signed-in crawl saves a page's own `?lang=fr` signed out, with the warning `session_not_sent`, if that gives a stranger a page or a session.

**Found by** an independent check of the fix for bug 502.

**Showed as** each `?lang=fr` saved as a redirect to `/login`, without a warning.

**Cause.** Such a link gets nothing of the session, and any redirect within the host was excused.

**Fix.** The crawl warns unless the redirect leads back, also if it is signed in by a `Cookie` header. A seed does get the session.
A link that turns a stranger away, and gives them nothing by which to remember a choice, is asked for with the session, when no other page is left. A site that stores a language mostly does so for strangers too.
The others still go signed out. A page and a switch answer alike until the link is sent with the session, and by then a switch has changed it for every later run. Switching back would take the earlier language and its link, which no site need show.
In d24cc92f the link got the session unless a stranger who had followed it was then [shown something else](../146-two-visitors-compared.md). That saved these pages, and was undone: a site that stores the language only for members shows strangers the same, and its user's account ended in French without a warning.

**Cost.** A site that stores the choice only for members has its user's language switched at the crawl's end, as bug 502 says.

**Test.** `TestAMembersPageInAnotherLanguageIsSavedIfItNotesNothingOfAStranger` and `TestASwitchThatTurnsAStrangerAwayIsWarnedOf` in `internal/worker/pipeline`, which also has the expected failure, and `TestACookieHeaderThatASwitchGoesWithoutIsWarnedOf`.
