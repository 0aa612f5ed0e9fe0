# 2500. A crawl that may not be split is handed over again and again

Status: mended

**Found by** the fault tests with `FAIRSHARE_SPLITS=1`, in which a crawl loaded its open pages again although nothing was split.

**Showed as** a hot crawl with `max_slots` that was released to its own worker at each order to split. So was a retry, a signed-in crawl or a run with `only_new`. Nothing was lost, but each hand-over stops the crawl for a moment.

**Cause.** The ledger says in the assignment whether it would split the partition, and no holder read that. The holder offered a split whenever both halves had work.

**Fix.** A holder offers a split only if its assignment has `may_split`, and never in a cell.

**Cost.** None.

**Test.** `TestACrawlThatMayNotBeSplitKeepsItsHolder` in `internal/faulttest`.
