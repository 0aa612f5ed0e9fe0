# 2712. A full tenant cannot slow a crawl down

Status: mended

**Found by** an independent check that upgraded a cluster of b210c05 in which one tenant had 6,600 suspended crawls.

**Showed as** 429 for a `PATCH` of `delay_ms` from 1000 to 30000, and for one that raised `max_frontier`. So the tenant could neither spare a site nor let a paused crawl go on.

**Cause.** A tenant that is over its 256 MiB could not make a crawl's settings longer, even by one digit. Format 14 counts more towards that bound, so an upgrade can put a tenant over it.

**Fix.** Such a change is refused only if the settings grow into a further KiB.

**Cost.** A full tenant can grow by under a KiB for each crawl. A digit is still refused if it happens to cross the boundary.

**Test.** `TestSmallSuspendedCrawlsAreChargedForTheirMemory` in `internal/ledger/rules`.
