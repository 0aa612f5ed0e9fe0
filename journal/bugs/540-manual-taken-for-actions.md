# 540. A manual's page is taken for an action

Status: mended

**Found by** an independent check of ordinary sites, as a lead.

**Showed as** `/api/remove-item/` missing from a site of MkDocs, with `action_not_followed`.

**Cause.** `removeitem` counted as emptying a basket wherever it stood.

**Fix.** It is none at the end of a path that names nothing to remove. The first fix excused too much: see bug 546.

**Cost.** A signed-in crawl still leaves such a page out.

**Test.** `TestNoItemIsRemovedWhateverItIsCalled` in `internal/crawl`.
