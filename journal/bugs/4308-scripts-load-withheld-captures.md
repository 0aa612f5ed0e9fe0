# 4308. An archived script loads withheld captures

Status: mended

**Found by** an independent check of the documented limits.

**Showed as** a stranger's page that, replayed by a signed-in reader, fetched the pages of a signed-in crawl by their URLs. The manual called that a limit.

**Cause.** The frame relayed every request with the reader's cookie, and all of a link's pages ran at one origin.

**Fix.** Withheld pages run at origins of their own, and only those get withheld captures: see [431](../431-booths-for-withheld-pages.md).

**Cost.** The tab loads anew at a link into or out of a withheld crawl. A withheld page lacks what only an unrelated withheld crawl has.

**Test.** `TestArchivedScriptsGetNoWithheldCaptureButThoseOfTheirOwnPage` in `lab/e2e`, in Chromium, and `TestTheViewerGetsAWithheldCaptureOnlyInItsBoothAndWithAToken` in `internal/coordinator/public`.
