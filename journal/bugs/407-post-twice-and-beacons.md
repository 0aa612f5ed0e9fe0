# 407. A suspension repeats a POST, and beacons are sent

Status: partly mended
Still wrong: A request that changes a site is sent if nothing in it or its page shows that.

**Found by** an independent check of capture.

**Showed as** two POSTs, and a hit at a counter.

**Cause.** An aborted request is queued again, and only the renderer knew beacons.

**Fix.** Workers leave beacons out too. A POST that may change a site is not repeated after an error. Failing it when it is aborted did not mend suspensions, since the partition has closed by then. So each has a visit to itself, and the partition fails those that are still lent before its last commit. No rule can tell a request that changes a site from one that reads, if neither its words nor its page show it.

**Cost.** Such a POST has one try.

**Test.** `TestAPostThatIsOpenWhenItsCrawlLeavesIsNotSentAgainAndTheOthersAreSent` in `internal/partition`.
