# 601. An outage of ours uses up a crawl's time

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** 69 of 90 pictures and 63 of 101 pages missing after an outage of the coordinators.

**Cause.** `embed_wait_s` and `max_seconds` went by the wall's clock.

**Fix.** One predicate, `inOutage`, stops them while the holder lacks its lease, the leader, the store, its disk or the web. Hosts get that time back too.

**Cost.** Crawls end later after outages.

**Test.** `TestAnOutageOfOursUsesUpNoLimit` and `TestAHaltUsesUpNoPatienceWithAHost` in `internal/partition`. `TestNoPageIsLostToAnOutageOfOursThatOutlastsEveryPatience` in `internal/faulttest` takes the ledger, the leader, the store and the web from whole clusters.
