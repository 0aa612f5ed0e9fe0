# 746. A download that is cut for its tenant's sake may never end

Status: mended

**Found by** an independent check of the fix of 710, as a lead.

**Showed as** in the simulation, no film of 300 s was saved in 1,500 s, while an older crawl of its tenant made requests of 40 s.

**Cause.** `Planner.chargeTenants` left an overdrawn tenant's part to its oldest crawls. One that never ends and fills the part had a younger crawl's downloads cut each time.

**Fix.** Workers report the age of each crawl's oldest request. The tenant's oldest request is counted first and is not cut, so a download that outlasts those before it ends. Doubling each download's time, as the gate does, was not tried: many would be safe at once, and their debt would stop the tenant's quick crawls again.

**Cost.** A field in `FlowUsage`. While a download fills a small part, the slow requests of its tenant's older crawls are cut too, as those of younger ones were.

**Test.** `TestALongDownloadEndsThoughAnOlderCrawlFillsItsTenantsPart` in `internal/share`. In one run of the lead's script, three of four films were saved in 330 s, where one or two had been. One was still cut after 69 s, though it was the oldest. That was probably an eviction (`evict.go`), which has its own doubling; this was not traced.
