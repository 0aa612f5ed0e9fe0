# 4201. `keep_days` destroys captures

Status: mended

**Found by** an independent check of what a library does with its archives, and one of operating.

**Showed as** a cited link that showed another day's frame or picture, a 404 that vanished from a page's history, and a page whose only capture left was blocked or withheld.

**Cause.** Pruning erased a capture if a later one had the same status and digest. Each such test must foresee replay, the list of changes, and blocks and releases that come later.

**Fix.** In a collection, pruning erases nothing: see [420](../420-nothing-is-erased-for-a-likeness.md).

**Cost.** A schedule without `dedup` keeps every copy.

**Test.** `TestEveryCitedLinkKeepsItsPageAndEmbeds` in `internal/faulttest`, and `TestRunsThatFormat14HasThinnedKeepAllThatTheyHad` in `lab/e2e`.
