# 405. The crawl goes on signed out, or signs its user out

Status: mended

**Found by** an independent check of capture.

**Showed as** teasers in place of articles, and a request for `/logout`.

**Cause.** Cookies were merged by name alone, a stranger's replaced the user's, and a script's navigation counted as a seed's redirect.

**Fix.** Cookies are merged by name, domain and path, and a stranger's are marked. A navigation is a link. A session that is held back from an http page gives `session_not_sent`; the case of a bare name was not rerun.

**Cost.** None known.

**Test.** `TestTheResultDescribesTheFinalPage` in `internal/renderer/browser`. The cookies have only their scripts.
