# ledger 4: a retry crawled its site again if the store was away for a moment

**How it showed.** A retry follows only the links that the old crawl lacks. For 5 s after any failed lookup every link counted as new, so it saved pages again that the old crawl has.

**Cause.** It shared its lookups with deduplication, which must not wait for the store.

**Fix.** A retry's lookup waits out an outage, for up to ten minutes (`Earlier.Has`). It does not wait for a crawl that is deleted or damaged.

**Test.** `TestARetrysLookupWaitsOutAnOutage` in `archive/export`.

**Cost.** A retry stands still while the store is away, when it could save nothing anyway.
