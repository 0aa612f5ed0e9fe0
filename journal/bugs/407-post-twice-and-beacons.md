# 407. A suspension repeats a POST, and beacons are sent

Status: a limit

**Found by** an independent check of capture.

**Showed as** two POSTs, and a hit at a counter.

**Cause.** An aborted request is queued again, and only the renderer knew beacons.

**Fix.** Workers leave beacons out too. A POST that may change a site is not repeated after an error. Failing it when it is aborted did not mend suspensions, since the partition has closed by then. So each has a visit to itself, and the partition fails those that are still lent before its last commit. No rule can tell a request that changes a site from one that reads, if neither its words nor its page show it: two sites can serve the same bytes, while `GET /v?id=7` counts a vote at one and gives an article at the other. To withhold it at the first is to lose every script's data, and by RFC 9110, 9.2.1, a client is not accountable for what a GET changes.

**What stays.** No fix is possible, for that reason. [Withholding each request of a script that is not named like a file](../experiments/407-withhold-unexplained-requests.patch) was tried. The vote was not sent, but neither were pages' requests for their data, and 12 of the other 51 tests of `internal/renderer/browser` failed.

**Cost.** Such a POST has one try.

The rest is among [the limits](../../docs/limits.md#requests-that-change-a-site).

**Test.** `TestAPostThatIsOpenWhenItsCrawlLeavesIsNotSentAgainAndTheOthersAreSent` in `internal/partition`.
