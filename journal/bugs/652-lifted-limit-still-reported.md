# 652. A limit that is lifted during the last commit is still reported

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** a whole archive with `reason: max_bytes`, `crawl_limit_reached` or `depth_limit_reached`.

**Cause.** The ledger ignores an end that a change has overtaken, but kept what had been counted for it.

**Fix.** The commit says what it has counted only for the end, and the next holder takes that back.

**Test.** `TestALimitThatComesAndGoesChangesNothingOfTheArchive` and `TestAWarningOfDepthGoesIfTheDepthIsRaisedAtTheLastMoment` in `internal/partition`.
