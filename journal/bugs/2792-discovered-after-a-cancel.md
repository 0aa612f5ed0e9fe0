# 2792. A divided crawl that is cancelled without its holders keeps too low a `discovered`

Status: open
Still wrong: If a part or the root has no holder when the crawl is cancelled, `discovered` never counts the links that were in the mail or unsieved.

**Found by** the fault tests with `FAIRSHARE_PARTS=3`. The test that failed had been kept to whole crawls.

**Showed as** 760 of 824 URLs, after all workers were killed. The API's documents say that the count rises until another worker has counted the links.

**Cause.** `Crawls.cancel` gives a whole crawl further holders that only count. A divided crawl gets none.

**Fix.** None was attempted. The root and all parts would have to run again and exchange their mail, while the root adopts no page, since the archive is final.

**Test.** `TestADividedCrawlThatIsCancelledWhileNoWorkerLivesHasItsLinksCountedLater` in `internal/faulttest` is expected to fail.
