# 483. Another site's script reads a signed-in answer that is open to all

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** the account's text at a third site.

**Cause.** A site gives `Access-Control-Allow-Origin: *` for what a stranger gets. The renderer left that on the user's answer.

**Fix.** Where the answer may be signed in, it drops a leave that is `*`, or that names a stranger without credentials, and the crawl warns `not_captured`. A seed's script keeps it if it sends its own `Authorization`, or if that host gets no cookie that the script's does not.

**Cost.** Such a script gets no answer, where a browser would give it a stranger's. A seed's script still has another seed's host asked signed in (844), although it may not read that.

**Test.** `TestALeaveForStrangersOpensNoAnswerThatMayBeSignedIn` in `internal/web/signin`, and `TestAnotherSitesFrameCannotReadASignedInAnswerThatIsOpenToAll` in `internal/renderer`.
