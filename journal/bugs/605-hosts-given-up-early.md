# 605. Hosts are given up for our lost uplink, or for being slow

Status: mended

**Found by** an independent check of the known defects.

**Showed as** 0 of 30 pages after a start without the uplink, and 0 of 3 pictures of a host that takes 12 s.

**Cause.** An outage needed a site that had answered. A stranger's robots.txt has only 10 s.

**Fix.** Without a known site, two domains to which there is no route or resolver count as an outage, for up to an hour. A stranger's robots.txt has no time limit of its own any more, so no host is given up before a request has failed.

**Cost.** A host of embeds that takes connections and never answers holds a small crawl for 63 s, and not 13 s. Nothing tells it from a slow host sooner, so the case `silence` of `TestADeadImageHostCostsLittleTime` now allows one request's time. Hosts that refuse or drop connections cost what they did.

**Test.** `TestAWorkerThatStartsBeforeItsUplinkBlamesNoSite` in `internal/worker/health`, and `TestASlowImageHostIsNotGivenUp` in `internal/partition`.
