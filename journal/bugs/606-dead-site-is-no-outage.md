# 606. One dead site passes for our own outage

Status: mended

**Found by** an independent check of the known defects.

**Showed as** a crawl of a dead site with two names that never ended.

**Cause.** Failures at two host names counted as an outage, without a limit.

**Fix.** Names of one domain, or of one address that refuses, are one site, unless our machine has no route. An outage that at most two known domains show is believed for six hours.

**Cost.** A cluster that knows only two domains waits six hours if both die, and `max_seconds` stands still meanwhile. One that has reached only one domain takes a lost uplink for that site's outage, and `max_seconds` then runs on.

**Test.** `TestOneSiteUnderSeveralNamesIsNoOutage` and `TestOnlyAnOutageThatManySitesShowIsBelievedForEver` in `internal/worker/health`.
