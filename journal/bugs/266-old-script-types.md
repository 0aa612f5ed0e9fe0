# 266. Scripts of an old type are not run

Status: mended

**Found by** an independent check of the clients.

**Showed as** a page whose scripts were all `application/x-javascript`. It was not rendered, so the pages of its menu were lost without a warning.

**Cause.** The search for links knew only two of the types that browsers run.

**Fix.** It knows them all.

**Cost.** None.

**Test.** `TestAScriptCountsUnderEachTypeThatBrowsersRun` in `internal/web/links`.
