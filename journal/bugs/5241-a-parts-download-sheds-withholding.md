# 5241. The download of a withheld part does not say that it is withheld

Status: open

**Found by** an independent check of the fixes of imports.

**Showed as** public pages of a signed-in crawl, after an import of one part's WACZ.

**Cause.** The part is withheld only for a sign in another part's files ([460](../460-withholding-a-list.md)). Its download has its own records unchanged, and none of those has a sign.

**Fix.** None yet. The download could begin with a `warcinfo` that has the mark, as a collection's does ([5125](5125-download-sheds-withholding.md)).

**Cost.** None.

**Test.** `TestAnImportOfAPartsDownloadIsWithheldIfThePartIs` in `internal/faulttest` is marked as a known bug.
