# 542. A members' site loses its second language

Status: partly mended
Still wrong: A signed-in crawl saves a link such as `?lang=fr` signed out, with the warning `session_not_sent`, if the site remembers that choice for a stranger, or has no page that would show it. So it does with `/language/fr`.

**Found by** an independent check of the fix for bug 502.

**Showed as** each `?lang=fr` saved as a redirect to `/login`, without a warning.

**Cause.** Such a link gets nothing of the session, and any redirect within the host was excused.

**Fix.** The crawl warns unless the redirect leads back, also if it is signed in by a `Cookie` header. A seed does get the session.
A stranger follows the link first. If that gives it nothing by which to remember a choice, or if it is then [shown the same](../146-two-visitors-compared.md) as one who has not followed it, the link is asked for with the session, when no other page is left. They are compared on the link's page, or on the one to which it sends strangers. A site that stores a language mostly does so for strangers too.
The others still go signed out, and so does a currency's link that gives a stranger an id, since most pages show no price. With the session they would change the user's account for every later run. Switching back would take the earlier language and its link, which no site need show, and a cancelled crawl would never do it.

**Cost.** A site that stores the choice only for members, or shows it on no page that strangers get, has its user's language switched at the crawl's end, as bug 502 says.

**Test.** `TestALinkGetsTheUsersSessionUnlessItChangesWhatAStrangerIsShown`, `TestAMembersPageInAnotherLanguageIsSavedIfItNotesNothingOfAStranger` and `TestASwitchThatTurnsAStrangerAwayIsWarnedOf` in `internal/worker/pipeline`, which also has the expected failure, and `TestACookieHeaderThatASwitchGoesWithoutIsWarnedOf`.
