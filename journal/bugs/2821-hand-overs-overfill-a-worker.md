# 2821. Crawls that are handed over at once overfill a worker

Status: partly mended
Still wrong: Workers that stop at the same moment, and call different coordinators, can each fill the same room.

**Found by** an independent check of the mend of 2782, in the ledger's simulation. It shows without that mend too.

**Showed as** 90 crawls on a worker with room for 15, when all were released at once. Released 0.2 s apart, 15 went there. We did not try what this does to a real worker.

**Cause.** Each release is a decision of its own, and `hasRoom` counts only the crawls that have landed and those of the same decision.

**Fix.** A coordinator counts the hand-overs that it has decided and that have not landed (`rules.Heirs`). A crawl for which no worker has room waits without a holder, as it does when crawls are released one by one. See [341](../341-three-narrower-gaps.md).

Coordinators do not know of each other's decisions until those have landed.

**Test.** `TestCrawlsThatAreHandedOverAtOnceDoNotSwampTheirHeir` in `internal/ledger`. `TestHandOversAtTwoCoordinatorsDoNotSwampTheirHeir` may show what is left.
