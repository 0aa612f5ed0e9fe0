# 489. A script gets a fragment in place of its data

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** a missing picture, on a page that asked one URL for both.

**Cause.** All of scripts' requests for a URL had one key.

**Fix.** `crawl.Apart` also says whether htmx asks, and which kind of data is wanted, as in `script-json`.

**Cost.** One capture for each kind.

**Test.** `TestEachKindOfAScriptsRequestForOneURLGetsItsOwnAnswer` in `internal/renderer`.
