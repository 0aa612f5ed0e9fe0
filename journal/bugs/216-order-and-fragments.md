# 216. Pages are out of order, and redirects lose fragments

Status: mended

**Found by** independent checks of collections and of outside tools.

**Showed as** the newest of 152 pages coming as number 151, once a long crawl had ended. A public redirect to `/app#/story/7` led to `/app`.

**Cause.** A page's key was the end of its crawl, and only each answer was sorted. A redirect's target was normalised.

**Fix.** The key is the page's own time. A crawl that is in no table is sorted in memory, in stretches of about 32,000 URLs. Redirects keep their fragments.

**Cost.** A search reads a stretch of each such crawl, where it read a block. In a larger crawl the pages that were under way between two stretches can be out of order, and so can an import whose files are. The upgrade makes each collection's index again, during which its lookups wait or get 503. That took 45 s for ten million captures in [104](../104-a-collections-index.md).

**Test.** `TestASearchFindsEveryPageWithItsWordsOnSomePartOfTheAnswer` and `TestThePagesOfACrawlThatIsTooLargeToSortComeOnceEachAndNewestFirst` in `internal/archive/collection`, `TestARedirectKeepsItsFragment` in `internal/coordinator/public`, and `TestTheUpgradeMendsWhatFormat8HasListedWrongly` in `lab/e2e`.
