# 542. A members' site loses its second language

Status: partly mended
Still wrong: A signed-in crawl saves a page's own `?lang=fr` signed out, with the warning `session_not_sent`.

**Found by** an independent check of the fix for bug 502.

**Showed as** each `?lang=fr` saved as a redirect to `/login`, without a warning.

**Cause.** Such a link gets nothing of the session, and any redirect within the host was excused.

**Fix.** The crawl warns unless the redirect leads back. The link still goes signed out: with the session it may switch the user's account, and with it every later page and run. A seed does get the session.

**Cost.** None.

**Test.** `TestASwitchThatTurnsAStrangerAwayIsWarnedOf` in `internal/worker/pipeline`, which also has the expected failure.
