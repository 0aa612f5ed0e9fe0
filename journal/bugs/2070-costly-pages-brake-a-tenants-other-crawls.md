# 2070. One crawl's costly pages make the brake hold its tenant's other crawls

Status: mended

**Found by** an independent check.

**Showed as** 30 and 54 requests a second, in two runs, for an ordinary crawl that made 149 without the brake. Its tenant also crawled pages of 8 MB, and another tenant had a polite crawl on the worker.

**Cause.** The brake forgives debts beyond 30 ms, so it hardly slows pages that cost more. Its limit therefore sank to a tenth of the core, while the tenant used nine tenths.
A crawl was spared only if it used little of that limit, so the ordinary crawl stood in line behind the costly ones.

**Fix.** A crawl is spared if it uses little of what its tenant really uses. The ordinary crawl made 150 to 152 requests a second in three runs.

**Test.** `TestModestCrawlDoesNotPayForItsTenantsCostlyPages` in `internal/worker/bulkhead`.
