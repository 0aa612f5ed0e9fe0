# 663. A long outage saves pages behind a check of cookies as their redirects

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 2 to 4 of 120 articles saved as a 302, with a warning, after 15 minutes without the coordinator or the web.

**Cause.** The wait for a held redirect's target went by the wall's clock.

**Fix.** It stands still in our own outages, as the crawl's other clocks do.

**Cost.** None.

**Test.** `TestAHeldRedirectWaitsOutAnOutageOfOurs` in `internal/partition`.
