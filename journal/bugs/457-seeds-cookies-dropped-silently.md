# 457. A seed's cookies beyond 8 KiB are dropped without a warning

Status: mended

**Found by** a comparison of the manual's bounds with the tests.

**Showed as** no `cookies_forgotten` after a seed had set three cookies of 4,000 bytes.

**Cause.** Only the bound on the whole jar gave the warning.

**Fix.** The worker warns too, if a seed's response sets more than a site may have.

**Cost.** None.

**Test.** `TestASeedThatSetsMoreCookiesThanASiteMayHaveIsWarnedOf` in `internal/worker/pipeline`.
