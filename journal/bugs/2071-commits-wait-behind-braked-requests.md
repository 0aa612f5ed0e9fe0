# 2071. Commits and suspensions wait behind all of a braked tenant's requests

Status: mended

**Found by** an independent check, with the load of [2070](2070-costly-pages-brake-a-tenants-other-crawls.md).

**Showed as** 8 s in which a crawl saved nothing, and 4 to 5 s until a suspended crawl was released, in two runs. Without the brake these took 1.3 s and 0.3 s. No request began late.

**Cause.** Commits and orders stood in the same line as requests. The first in line waits for up to 0.3 s, but the line may hold a request for each slot.

**Fix.** Commits and orders leave the line after 0.5 s. They are still charged. A costly crawl was then released in 1.5 s. Its count still rose only every 3 to 6 s, which was not traced: its requests and its frontier's jobs still stand in line.

**Test.** `TestCommitsAndOrdersDoNotWaitForALongLine` in `internal/worker/bulkhead`.
