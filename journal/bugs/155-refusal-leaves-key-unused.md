# 155. The repeat of a refused change deletes or publishes

Status: mended

**Found by** an independent check of the API and the ledger.

**Showed as** a `DELETE` of a running crawl that got 409, and deleted the archive when it arrived again after the crawl's end. A `PATCH` that had found no collection published one that was made later. The repeats of an import's deletion, and of a retry whose crawl had gone, got 404.

**Cause.** A key was noted only by a success, or by the 404 of a `DELETE`. An import's deletion noted none.

**Fix.** The door notes every 404 and 409 of a keyed change, and each transaction looks for that note. Calls that only make or add something are left out, since they undo nothing. An import's deletion notes its key, and a retry looks for its own before it says 404.

**Cost.** One write for each such refusal. While the store is away it therefore gets 503, as others' refusals do after any change. A repeated 409 may not repeat its reason. A program that tries again after a 409 needs a new key.

**Test.** `TestARefusedChangeIsRefusedAgainOnceItCouldBeMade`, `TestARepeatedDeletionOfAnImportSucceeds` and `TestARepeatedRetryOutlastsItsCrawl` in `internal/coordinator/server`.
