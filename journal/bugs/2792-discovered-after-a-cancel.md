# 2792. A divided crawl that is cancelled without its holders keeps too low a `discovered`

Status: open
Still wrong: If a part or the root has no holder when the crawl is cancelled, another worker counts the links later. That count stays too low if the collector of garbage has by then deleted the state from which it must begin.

**Found by** the fault tests with `FAIRSHARE_PARTS=3`. The test that failed had been kept to whole crawls.

**Showed as** 760 of 824 URLs, after all workers were killed. The API's documents say that the count rises until another worker has counted the links.

**Cause.** `Crawls.cancel` gave only a whole crawl further holders that count. The parts cannot simply run again, since they may have committed pages that the archive will never have.

**Fix.** It is mended in part. The root now gets such a holder. That opens each part as the root has last adopted it, gives it its mail, and commits only the count (`partition/latecount.go`). If the part has made a checkpoint since that commit, the older log and frontier are garbage, and last for only about 90 s. To end the bug, a part must hold those until the root has adopted a later commit.

**Tests.** `TestTheRootOfACancelledCrawlCountsExactlyTheLinksOfTheArchivesPages` in `internal/partition` passes. `TestADividedCrawlThatIsCancelledWhileNoWorkerLivesHasItsLinksCountedLater` in `internal/faulttest` may fail, since garbage goes within seconds there. It showed the bug on 6 of 32 seeds.
