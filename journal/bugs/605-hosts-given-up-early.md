# 605. Hosts are given up for our lost uplink, or for being slow

Status: mended

**Found by** an independent check of the known defects.

**Showed as** 0 of 30 pages after a start without the uplink, and 0 of 3 pictures of a host that takes 12 s.

**Cause.** An outage needed a site that had answered. A stranger's robots.txt has only 10 s.

**Fix.** Without a known site, two domains to which there is no route or resolver count as an outage, for up to an hour. A stranger that took the connection, and was silent for its 10 s, gets a last probe without that bound, once the crawl has nothing else to do.

The first fix dropped the bound altogether. An independent check showed that twelve silent hosts then kept all of a crawl's four slots, and that its own site got 10 of 13 pages in 170 s.

**Cost.** Hosts of embeds that take connections and never answer hold a crawl's end for 70 s, and not 13 s, if it has a slot for each. Nothing tells them from slow hosts sooner, so the case `silence` of `TestADeadImageHostCostsLittleTime` now allows 75 s. Hosts that refuse or drop connections cost what they did.

**Test.** `TestAWorkerThatStartsBeforeItsUplinkBlamesNoSite` in `internal/worker/health`. `TestASlowImageHostIsNotGivenUp` and `TestSilentImageHostsAreWaitedForTogetherAndOnlyAtTheEnd` in `internal/partition`.
