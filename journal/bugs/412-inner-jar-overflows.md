# 412. A crawl of many sites forgets their inner pages' cookies

Status: mended

**Found by** an independent check of the fixes for cookies.

**Showed as** about 400 of 1,000 sites' documents saved as 403, where an inner page sets the cookie that they need.

**Cause.** Those cookies had 128 KiB in all.

**Fix.** They have the same room as the seeds' cookies, by the same rule.

**Cost.** Up to 2 MiB more in a crawl's memory and checkpoints.

**Test.** `TestTheInnerPagesOfManySitesKeepTheirCookies` in `internal/partition`.
