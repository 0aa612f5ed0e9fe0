# 660. Under `max_depth`, a crawl and its retries lack pages

Status: partly mended
Still wrong: If `max_depth` has cut a crawl short, its retry fetches saved pages again to which it finds a shorter way. An error that it then gets answers links for later times, though the good capture stays. If no page lay at `max_depth`, a retry can stop too early below a failure that had a later, shorter way, or whose shortest way leads through another failure and a saved page.

**Found by** an independent check of retries, as a lead.

**Showed as** two URLs that a crawl without failures had.

**Cause.** There were three. A retry followed no link to a saved page, even if the failure had kept the old crawl from the shortest way to it. A retry's deeper seeds had the best rank, so no shorter way to them counted. And a crawl noted shorter ways to its failures only once some page lay at `max_depth`.

**Fix.** A retry follows a link that is a shorter way than the old record's, if the old crawl has left links out for their depth. Its seeds are ranked by their depths. Reading shorter ways from a crawl's first failure on mended the third cause, and was undone: a holder then made up to 400 calls to the store in a second, and `TestOutageEvictsNobodyAndEndsWithoutAStorm` failed.

Reading them only at a crawl's end, at eight pages a second, was undone too ([patch](../experiments/660-read-ways-at-the-end.patch)). That paced pages, but finding one page takes many reads of sealed files' indexes, and the unsealed entries are read at once. With that test's seed 4, whose limit is 120, a worker's most calls in a second were:

| Code | Runs | Least | Median | Most | Runs over the limit |
|---|---|---|---|---|---|
| Before it (144b126c) | 73 | 34 | 48 | 62 | 0 |
| With it | 113 | 50 | 101 | 179 | 25 |
| Undone | 56 | 41 | 49 | 62 | 0 |

A pace for the calls themselves has not been tried. Reading a saved page from the old archive, in place of fetching it, is not built.

**Cost.** With a `max_depth`, a retry fetches some saved pages again.

**Test.** `TestUnderMaxDepthARetryFindsWhatOnlyTheShortestWayReaches` in `internal/coordinator/server`. `TestARetryRisksNoErrorForASavedPageOnAShorterWay`, `TestARetryKnowsAShorterWayToAFailureThatWasFoundLater` and `TestARetryKnowsAShorterWayThatLeadsFromOneFailureThroughASavedPageToAnother` are expected to fail.
