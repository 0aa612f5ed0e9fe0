# 603. A wide crawl gives up seeds unasked, or stands still

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** 3,800 of 7,000 healthy seeds given up, and bare names not tried by http.

**Cause.** With 4,096 URLs in hand, a host that had never answered was probed only with the URL that had failed.

**Fix.** It gets up to six URLs if it takes connections, or has a bare name that is yet to be tried by http.

**Cost.** A few more URLs in memory for each such host.

**Test.** `TestAHostIsProbedWithOtherSeedsWhileThousandsAreInTrouble` in `internal/partition`.
