# 340. The recipe for a damaged record destroys the pages of a deleted crawl that it retries

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 1 of 21 pages left after the guide's steps, since `fairshare delete` did not refuse.

**Cause.** `CheckRescuable` followed a crawl's base and its needs, and the crawls that it retries are neither.

**Fix.** It follows those too. The ledger knows them, whatever has become of the record.

**Cost.** None.

**Test.** `TestARetryOfADeletedCrawlCannotBeRescuedFromItsOwnFolder` in `internal/coordinator/upkeep`.
