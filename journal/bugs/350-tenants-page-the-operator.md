# 350. A tenant's quota pages the operator for damage

Status: mended

**Found by** an independent comparison of the documents.

**Showed as** `FairshareCrawlDamaged` for a crawl that was paused at its tenant's `max_bytes`, or whose import's source had failed.

**Cause.** The rule named the pauses that do not count, so each new reason paged.

**Fix.** It names those that do.

**Test.** The case of a crawl at its own limit in `deploy/prometheus/alerts_test.yml`.
