# 741. A crawl that gives way waits behind scheduled runs

Status: mended

**Found by** an independent reading of admission.

**Showed as** a person's crawl that a full cluster sent back to the queue for another tenant, and that then stood behind all its own tenant's runs.

**Cause.** `sendBack` put every crawl last, although a tenant's queue must have its runs last.

**Fix.** It takes the place of the first queued run, as a new crawl does.

**Cost.** None.

**Test.** `TestACrawlThatGivesWayToAnotherTenantWaitsBeforeItsOwnTenantsRuns` in `internal/ledger/rules`.
