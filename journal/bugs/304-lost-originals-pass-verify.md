# 304. `verify` passes crawls whose originals are lost

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** "0 damaged", no warning and an empty list, for deduplicated crawls and retries whose downloads failed.

**Cause.** Damage was noted only for the crawl that owns the object, which may be hidden.

**Fix.** `verify` also checks the objects in which a crawl's originals, borrowed embeds and retried crawls lie. The leader notes any crawl's damaged places for all that have records in those objects, and takes them back when they are sound or no longer kept.

**Cost.** Verifying a deduplicated crawl reads its index and those objects. A crawl warns if an object that it needs is damaged anywhere, or if a source has more damaged objects than the ledger names.

**Test.** `TestDamageShowsOnExactlyTheCrawlsThatRelyOnIt` in `internal/coordinator/upkeep`.
