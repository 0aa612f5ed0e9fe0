# ledger 4: a retry crawled its site again if the store was away for a moment

**How it showed.** A retry follows only the links that the old crawl lacks. For 5 s after any failed lookup every link counted as new, so it saved pages again that the old crawl has.

**Cause.** It shared its lookups with deduplication, which must not wait for the store.

**Fix.** A retry's lookup waits out an outage (`Earlier.Has`). It does not wait for a crawl that is deleted or damaged.
At first it gave up after ten minutes, and then saved pages again (H11). It now waits for as long as the outage lasts. A lookup has 5 s, which a store that is only slow might never meet, so each try gets more time, up to 65 s.

**Test.** `TestARetrysLookupWaitsOutAnOutage` in `archive/export`.

**Cost.** A retry stands still while the store is away, when it could save nothing anyway. It also does while the store answers a read of the old crawl's index with any error other than "not found".

**The wait without a limit was checked independently,** by review of each error that a lookup can end with, and by putting back the ten minutes and the fixed 5 s, each of which fails the test.
