# 2048. A copy of a crawl can lack seeds, and a served seed can count as failed

Status: partly mended
Still wrong: `progress.failed` counts the try by https of a seed without a scheme that only http has served. *Schedule* and *Crawl again* lack the listed seeds that a crawl never came to, once their list is deleted, and a retry's scope then lacks their hosts. Without its list, a seed also loses its route, and one without a scheme comes back with `https://` unless the crawl tried http for it.

**Found by** the work on the dashboard and on seed files.

**Cause.** The dashboard took the seeds from the crawl's report, which has only those that have been tried, and a list was deleted as soon as it had been read. For the second, reports and the command line subtract `skips.other_scheme`, and the API's count does not.

**Fix.** `GET /v1/crawls/ID/seeds` reads a crawl's lists while they exist, and else the seeds' records. A crawl keeps its first list until it ends. The dashboard copies from there. The route gave 2,000,000 listed seeds in a second. The dashboard holds the whole text in the browser, and we have tried only 50,001 seeds there.

A retry of a crawl that ended early also reads the lists that still exist, to find its scope. Without a list, a failed seed from which the crawl went on to the same URL by http is known to have had no scheme. That takes a second pass over the archive's index.

To mend the rest, a crawl would have to keep its lists for as long as its archive. We did not build that: the lists would need their own accounting, copies in the replica, checks and erasure. To keep them only while the crawl is in the ledger would use up a tenant's 1,000 lists, and only delay the loss.

The count is not mended. To subtract `other_scheme` from `failed` and from `discovered` would make `discovered` fall, since it rises when the URL by http is queued. To leave that URL out of `discovered` from the start needs a stored note of each pair that is still open, and the frontier cannot say at once whether the URL is new. If it is also a seed or a link, `discovered` has already shown both.

**Test.** `TestACrawlGivesBackAllItsSeedsBeforeAndAfterItsListIsDeleted`, `TestARetryKeepsAFolderWhoseListedSeedTheCrawlNeverCameTo` and `TestASeedThatNothingHasServedComesBackAsItWasGiven` in `internal/faulttest`, and `TestACopyHasAllTheSeedsOfALongListThatTheCrawlHasNotTried` in the dashboard. `TestASeedWithoutASchemeThatHTTPHasServedDoesNotCountAsFailed` and `TestACancelledCrawlKnowsTheListedSeedsThatItNeverCameTo` are expected to fail.
