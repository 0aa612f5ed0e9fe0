# 485. A retry sends the session with a stranger's embed

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** an account in the retry's archive, which the first crawl had rightly been refused.

**Cause.** Where an origin's failures differed in their Referer, the retry had none, and a request without one passed for the user's own.

**Fix.** In a signed-in crawl each URL that differs keeps its own Referer. An embed without one counts as another site's.

**Cost.** Beyond about 2,000 such URLs, and within frames of frames, the site's own embeds go without the session too, with a warning.

**Test.** `TestNoFailureLendsItsWayToOneThatWasAskedForOtherwise` in `internal/coordinator/server`, and `TestARetriedEmbedGetsTheSessionOnlyIfItsOwnSiteHadEmbeddedIt` in `internal/worker/pipeline`.
