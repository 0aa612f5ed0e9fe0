# 1911. Seeds stayed out after their exclusion was lifted

Status: mended

**Found by** an independent check that compared archives with their sites.

**Showed as** crawls that finished without some seeds of their list, and without the pages behind those, although no pattern matched them any more.

**Cause.** An excluded seed failed when its turn came, and the seen-set admits a URL once. Links return because saved pages are read again, but no page leads to a seed.

**Fix.** Such a seed waits in a queue of the frontier, which is reviewed after each lift ([entry 166](../166-limits-stop-only-links.md)).

**Test.** `TestSeedsReturnOnceWhenTheirExclusionIsLifted` in `internal/partition`, and `TestSeedsThatWereSetAsideReturnOnceInEverySize` in `internal/partition/frontier`.
