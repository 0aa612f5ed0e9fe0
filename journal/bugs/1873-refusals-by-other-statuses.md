# 1873. A site that turns newcomers away by 402, 410 or 301 is lost

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** every inner page saved as that answer, without a warning.

**Cause.** Only listed statuses and temporary redirects led to a walk.

**Fix.** Every lasting 4xx does, and any redirect to the front page, if the seed has a session.

**Test.** `TestAPageThatShowsNothingIsAskedForAgainOnlyIfItLackedItsSeedsSession` in `internal/worker/pipeline`, and `TestAPermanentRedirectMayBeARefusalUnlessItKeepsThePagesPath` in `internal/partition`.
