# 605. Hosts are given up for our lost uplink, or for being slow

Status: partly mended
Still wrong: A host of embeds that takes over 10 s for its first answer is given up, with a warning.

**Found by** an independent check of the known defects.

**Showed as** 0 of 30 pages after a start without the uplink, and 0 of 3 pictures of a host that takes 12 s.

**Cause.** An outage needed a site that had answered. A stranger's robots.txt has only 10 s.

**Fix.** Without a known site, two domains to which there is no route or resolver count as an outage, for up to an hour. The slow host has not been tried.

**Test.** `TestAWorkerThatStartsBeforeItsUplinkBlamesNoSite` in `internal/worker/health`.
