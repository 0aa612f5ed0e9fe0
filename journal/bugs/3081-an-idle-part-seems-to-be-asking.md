# 3081. A divided crawl that has all its pages ends 15 minutes late

Status: mended

**Found by** an independent check, which ran `TestDividedCrawlsLoseNothingShownWhenDisksFailInAStorm` with new seeds.

**Showed as** a crawl that was still running although every URL had an outcome, in some runs of seed 7009.

**Cause.** After a crash or a split, a part can inherit a target whose redirect never comes again. It waits for that until no other part is asking for anything. A part counts as asking while a review of its redirects is due. But a part without redirects skipped the review, and so one that was due stayed due. The wait then ended only by its limit of 15 minutes.

**Fix.** A part without redirects has no review due.

**Test.** `TestAPartThatHasLetItsRedirectGoIsNotAskingAnyMore` in `internal/partition`.
