# 712. Crawls together ask more than the boldest

Status: mended

**Found by** an independent check.

**Showed as** a host gets one crawl's connections at another's delay.

**Cause.** `asks.boldest` takes each limit from a different crawl.

**Fix.** The gate meters a host's requests and its pages to the rate of the user that would be fastest at the host's mean latency, with a burst of one for each connection (`rate.go`). Fewer connections would lose up to half of the rate to rounding. One crawl's limits for all would keep a new crawl waiting for a wide one's long delay. The simulation's oracle of shares divided the same product, and now divides the fastest crawl's rate.

**Cost.** Such crawls get fewer pages from a host that they share.

**Test.** `TestCrawlsTogetherAskAHostAsOftenAsTheBoldestWouldAlone` in `internal/gate`.
