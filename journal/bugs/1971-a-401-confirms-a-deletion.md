# 1971. A 401 shows a token's unconfirmed deletion as final

Status: mended

**Found by** an independent check.

**Showed as** a token that got 401 while the store was away, and worked again after the coordinators had lost their disks. Three smaller reads showed unconfirmed changes too: WASAPI's list had a crawl's new name, a block's count lacked a deleted collection or crawl, and a tenant's bytes lacked a deleted seed list. Thirty kinds of change were each followed by 47 reads.

**Cause.** A call whose token is refused never reaches the code that waits for the store. The other three routes named too few topics.

**Fix.** The refusal of a token or link waits like a read, and is a 503 if the store still lacks a change to any token. Those routes name the further topics. A download by link had a crawl's new name in its file name, and now has only the crawl's id until the store has the name.

**Cost.** In such an outage a mistyped token gets 503 too, since a deleted token no longer names its tenant.

**Test.** `TestATokenIsRefusedForGoodOnlyOnceTheStoreHasItsEnd`, `TestADownloadDoesNotGetANameThatTheStoreLacks`, `TestABlocksCountWaitsForTheDeletionOfACollection` and `TestAReadWaitsForTheChangesThatItShowsAndForNoOthers` in `internal/coordinator/server`.
