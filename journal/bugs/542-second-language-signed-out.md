# 542. A members' site loses its second language

Status: partly mended
Still wrong: A signed-in crawl saves a page's own `?lang=fr` signed out, with the warning `session_not_sent`.

**Found by** an independent check of the fix for bug 502.

**Showed as** each `?lang=fr` saved as a redirect to `/login`, without a warning.

**Cause.** Such a link gets nothing of the session, and any redirect within the host was excused.

**Fix.** The crawl warns unless the redirect leads back, also if it is signed in by a `Cookie` header. A seed does get the session.
The link still goes signed out, and no rule can do better. Take two members' sites that send every stranger to `/login`. On one, `?lang=fr` is a page. On the other it stores French in the account. They answer alike until that link is sent with the session, and then the second has changed, for every later page and run. Switching back would take the earlier language and its link, which neither site need show.

**Cost.** None.

**Test.** `TestASwitchThatTurnsAStrangerAwayIsWarnedOf` in `internal/worker/pipeline`, which also has the expected failure, and `TestACookieHeaderThatASwitchGoesWithoutIsWarnedOf`.
