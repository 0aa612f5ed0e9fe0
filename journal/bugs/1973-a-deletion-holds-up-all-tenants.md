# 1973. One tenant's unconfirmed deletion holds up all tenants' lists

Status: mended

**Found by** an independent check.

**Showed as** a 503 for every tenant's list of crawls, list of imports and `/v1/me` while the store was away, after one tenant had deleted a crawl that had retired to the catalog.

**Cause.** The deletion also deletes the crawl's key in the ledger, which a retired crawl no longer has. The note of that write found no tenant, and a note without a tenant stands for all.

**Fix.** That write leaves no note. The deletion's own note names the tenant.

**Cost.** None.

**Test.** `TestTheDeletionOfARetiredCrawlHoldsUpOnlyItsTenant` in `internal/ledger/rules`.
