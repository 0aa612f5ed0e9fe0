# 5204. A fresh download link gets 409 for good

Status: mended

**Found by** an independent check of the fix of [4803](4803-a-collections-download-has-no-version.md), which had caused it.

**Showed as** 409 for the links of 51 of 432 editions, while small crawls and imports kept ending.

**Cause.** An edition was all crawls that had ended by some time. But an end is dated before the ledger has it, so a crawl could join later and still fall within the edition.

**Fix.** The edition's name also has a [roll](../435-a-roll-of-an-editions-crawls.md), which tells up to 32 such crawls. None of 416 editions was then refused.

**Cost.** `as_of` is 177 characters longer. Beyond 32 such crawls the link is still refused, and a new one works.

**Test.** `TestADownloadLinkOutlastsCrawlsThatJoinWithAnEarlierEnd` in `coordinator/public`, and `TestARollTellsWhichIDsHaveBeenAdded` in `archive/export`.
