# 664. A crawl that has reached a limit never ends

Status: mended

**Found by** reading, during the fix of bug 153.

**Showed as** a simulated crawl that ran on for ever after `max_bytes`, on a site that links to its check of cookies.

**Cause.** Such a check is kept back until no page is put off, and the limit had put pages off for good.

**Fix.** It no longer keeps such a crawl from ending, and is counted with the other links that the limit has stopped.

**Cost.** None.

**Test.** `TestALimitEndsACrawlThatKeepsALinkedCheckForLast` in `internal/partition`.
