# 2310. A search passes over running crawls, and crawls in no collection, in silence

Status: mended

**Found by** an independent check of searching.

**Showed as** no hits and no unindexed crawls, for a word that the user had saved.

**Cause.** Only a collection's ended crawls were counted.

**Fix.** The API also counts a collection's unended crawls that have records. `GET /v1/search` counts the crawls in no collection, and names one.

**Test.** `TestARunningCrawlCountsAsUnindexedForItsOwnerAlone` and `TestACrawlInNoCollectionIsNotIndexed` in `internal/faulttest`.
