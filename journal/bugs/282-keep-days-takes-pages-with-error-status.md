# 282. `keep_days` takes a page that is served with an error's status

Status: mended

**Found by** an independent check of collections.

**Showed as** the loss of whole articles that had come as 402, 404 or 410.

**Cause.** Pruning trusted the status, and took every error.

**Fix.** An error with a body is kept like any page. One that may pass, such as a 403 or a 503, also gives way to a later whole capture. Embeds with errors stay only with their run's pages.

**Cost.** The last capture of a broken link stays, with its run's embeds. So does each one, if the site's page for errors always differs.

**Test.** `TestKeepDaysTakesAPageWithAnErrorsStatusOnlyIfItIsRepeatedOrHasPassed` in `internal/faulttest`.
