# 507. A lent crawl loses links

Status: mended

**Found by** an independent check of the core.

**Showed as** 28 to 35 of 360 pages missing when workers borrowed visits, and none on one worker.

**Cause.** A borrower left out each link that it had lately sent, as if the frontier had it. The holder may have cut the first as a trap's.

**Fix.** The borrower's filter is deleted, so the holder judges the same links wherever a page was fetched. Remembering only the links of pages that cannot be cut would still have changed what the measure of novelty sees.

**Cost.** Menus cross the network with every borrowed page, and the holder hashes them.

**Test.** `TestBorrowerPassesOnEveryLinkOfEveryPage` in `internal/worker/hold`.
