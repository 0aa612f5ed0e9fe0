# 660. Under `max_depth`, a crawl and its retries lack pages

Status: partly mended
Still wrong: If `max_depth` has cut a crawl short, its retry fetches saved pages again to which it finds a shorter way. An error that it then gets answers links for later times, though the good capture stays. If it has cut nothing, a retry can stop too early below a failure whose shortest way leads through another failure and then a saved page.

**Found by** an independent check of retries, as a lead.

**Showed as** two URLs that a crawl without failures had.

**Cause.** There were three. A retry followed no link to a saved page, even if the failure had kept the old crawl from the shortest way to it. A retry's deeper seeds had the best rank, so no shorter way to them counted. And a crawl noted shorter ways to its failures only once some page lay at `max_depth`.

**Fix.** A retry follows a link that is a shorter way than the old record's, if the old crawl has left links out for their depth. Its seeds are ranked by their depths. Reading shorter ways from a crawl's first failure on mended the third cause, and was undone: a holder then made up to 400 calls to the store in a second, and `TestOutageEvictsNobodyAndEndsWithoutAStorm` failed. A crawl with failures now reads them only once it has nothing left to fetch, at eight pages a second, or a sixtieth of its pages if that is more.
What is left needs a retry to read saved pages from the old archive, in place of fetching them. That is not built.

**Cost.** With a `max_depth`, a retry fetches some saved pages again, and a crawl with failures can end about a minute later.

**Test.** `TestUnderMaxDepthARetryFindsWhatOnlyTheShortestWayReaches` and `TestARetryKnowsAShorterWayToAFailureThatWasFoundLater` in `internal/coordinator/server`, and `TestACrawlWithAFailureReadsItsShorterWaysOnlyAtItsEndAndAtAPace` in `internal/partition`. `TestARetryRisksNoErrorForASavedPageOnAShorterWay` and `TestARetryKnowsAShorterWayThatLeadsFromOneFailureThroughASavedPageToAnother` are expected to fail.
