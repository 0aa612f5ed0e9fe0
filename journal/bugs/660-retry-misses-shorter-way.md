# 660. Under `max_depth`, a crawl and its retries lack pages

Status: mended

**Found by** an independent check of retries, as a lead.

**Showed as** two URLs that a crawl without failures had.

**Cause.** There were three. A retry followed no link to a saved page, even if the failure had kept the old crawl from the shortest way to it. A retry's deeper seeds had the best rank, so no shorter way to them counted. And a crawl noted shorter ways to its failures only once some page lay at `max_depth`.

**Fix.** A retry reads a saved page from the old archive if it has found a shorter way to it, and so do its renders. If the old crawl has left shorter ways unread, the retry surveys that archive, but only once it reaches `max_depth` itself ([entry 148](../148-retries-pass-through.md)). Its seeds are ranked by their depths.

Three earlier fixes fell short. Fetching such pages again risked an error for each. Reading shorter ways from a crawl's first failure on mended the third cause, and was undone: a holder then made up to 400 calls to the store in a second, and `TestOutageEvictsNobodyAndEndsWithoutAStorm` failed.

Reading them only at a crawl's end, at eight pages a second, was undone too ([patch](../experiments/660-read-ways-at-the-end.patch)). That paced pages, but finding one page takes many reads of sealed files' indexes, and the unsealed entries are read at once. With that test's seed 4, whose limit is 120, a worker's most calls in a second were:

| Code | Runs | Least | Median | Most | Runs over the limit |
|---|---|---|---|---|---|
| Before it (144b126c) | 73 | 34 | 48 | 62 | 0 |
| With it | 113 | 50 | 101 | 179 | 25 |
| Undone | 56 | 41 | 49 | 62 | 0 |

**Cost.** A retry that surveys reads every page of the old crawl once. A crawl of format 9 has not noted that it left ways unread, so its retry can still stop too early below such a failure.

**Test.** In `internal/coordinator/server`: `TestACrawlWithFailuresAndItsRetriesAskForWhatOneWithoutFailuresDoes`, `TestUnderMaxDepthARetryFindsWhatOnlyTheShortestWayReaches`, `TestARetryRisksNoErrorForASavedPageOnAShorterWay`, `TestARetryKnowsAShorterWayToAFailureThatWasFoundLater` and `TestARetryKnowsAShorterWayThatLeadsFromOneFailureThroughASavedPageToAnother`.
