# 158. One passing error makes events wait for every refused crawl again

Status: mended

**Found by** an independent check of the API and the ledger.

**Showed as** an event that took 60 s after a single 500, with 60 crawls set aside long before.

**Cause.** Any event that got through at a second try was taken for the receiver's recovery, and each crawl was then set aside anew, at a second each.

**Fix.** If one of those crawls is refused again, all go back aside at once.

**Cost.** After a partial recovery, the crawls that are no longer refused wait for their turns.

**Test.** `TestEventsWaitNeitherForOthersNorForTheLeaderNorForACrawlDelay` in `internal/coordinator/courier`.
