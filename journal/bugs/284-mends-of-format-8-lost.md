# 284. A page loses the picture that a run of format 8 has mended

Status: mended

**Found by** an independent check of the upgrade.

**Showed as** [205](205-moves-list-wrong-embeds.md) again: deleting the later run erased the picture's only copy.

**Cause.** Format 8 noted that a run had mended others, but not which.

**Fix.** When such a run leaves, the pages that it fetched embeds for are looked up in its collection. When a crawl that has left something undone moves, its failed embeds and the later runs of its seeds are looked up there. The first alone missed a crawl that was cut short before it asked for them. Loans are then found as for new runs. A run whose index is damaged lends nothing, or it could never be erased.

**Cost.** A move reads the crawl's index, and makes up to 5,000 lookups.

**Test.** `TestAPageKeepsThePictureThatARunOfFormat8HasMended` in `lab/e2e`.
