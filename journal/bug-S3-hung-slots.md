# S3: requests that hang kept every slot

**How it showed.** One crawl whose site never answered could keep every slot for a day. Since [slots became a mean](31-slots-as-a-mean.md), that no longer works with one crawl.
It still did with many: forty crawls of one hanging request each filled a worker of 16 slots to its ceiling, and a new crawl never started.

**Cause.** A request was aborted only if its crawl held two slots too many, and never once its URL had lost twice. A tenant's total weight does not bind many tenants, or the operator's crawls.

**Fix** (`internal/share/evict.go`). Any crawl that holds more than is booked for it can lose a request to one that starves. That happens at once if the request is 30 s old, and otherwise after a second.
The tenant that holds most loses first. The loser stays out of the burst for a while, and its next request is the last to go until it has had twice as long, so slow pages still finish.
A worker now takes at most 5% from its other crawls for what long downloads overdraw, where it took 10%. A tenant that is over its total weight has its downloads cut after 5 s.

**Tests.** `TestManyCrawlsThatHangInOneSlotEachStarveNobody`: the victim had nothing, and now starts at once and gets 94% to 100% of its share.
`TestSlowPagesFinishWhileOthersAreAbortedForNewCrawls` and `TestASlowPageIsSavedBesideRequestsThatHangForEver` hold the other half.
`TestSlicerKeepsItsInvariantsUnderRandomCalls` said that a URL never loses a third time, which was the bug. It now says when one may.

Checked independently in simulation, with 40 requests that hang and a new crawl every 0.2 to 10 s, pages of up to ten minutes were all saved on a worker of 16 slots within 50 minutes, and on one of 2 slots within 17 hours.

**Cost.** On a worker that is full of long downloads, some are begun again, and take up to about three times as long. No format changed.
