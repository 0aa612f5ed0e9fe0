# 652. A limit that is lifted during the last commit is still reported

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** a whole archive with `reason: max_bytes`, `crawl_limit_reached` or `depth_limit_reached`.

**Cause.** The ledger ignores an end that a change has overtaken, but kept what had been counted for it.

**Fix.** Those counts travel beside the position, and the ledger enters them only if it takes the end. A first fix had the next holder take them back. The ledger rejects a count that falls, so that crawl fetched its pages without end, which only the script on real processes showed.

**Test.** `TestALimitThatComesAndGoesChangesNothingOfTheArchive` and `TestAWarningOfDepthGoesIfTheDepthIsRaisedAtTheLastMoment` in `internal/partition`, and `TestAConclusionCountsOnlyIfTheCrawlDoesFinish` in `internal/ledger/rules`.
