# 407. A suspension repeats a POST, and beacons are sent

Status: partly mended
Still wrong: A POST that is open when its crawl is suspended or its worker drained is sent again, and a request that changes a site is sent if nothing shows that.

**Found by** an independent check of capture.

**Showed as** two POSTs, and a hit at a counter.

**Cause.** An aborted request is queued again, and only the renderer knew beacons.

**Fix.** Workers leave beacons out too. A POST that may change a site is not repeated after an error. Failing it when it is aborted did not mend suspensions, since the partition has closed by then: it must fail its lent POSTs before its last commit.

**Cost.** Such a POST has one try.

**Test.** Only the script that showed it; it has no Go test yet.
