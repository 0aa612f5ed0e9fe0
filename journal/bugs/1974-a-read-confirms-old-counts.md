# 1974. A read that has waited for a cancel shows the old counts as final

Status: mended

**Found by** an independent check, with a recorded load and a slow store.

**Showed as** a status of 200 with `cancelled` and 0 saved pages. The next status had 16.

**Cause.** A read puts its answer together, and then waits until the store has the cancel. By then the store also has the crawl's last pages, which the answer does not count. Only the cancel's own answer was counted again.

**Fix.** A read that has shown such a crawl is made once more after its wait.

**Cost.** A second lookup for such a read. In a list, a further crawl that is cancelled during that second lookup can still have its old counts.

**Test.** `TestAReadThatHasWaitedForACancelHasTheFinalCounts` in `internal/coordinator/server`.
