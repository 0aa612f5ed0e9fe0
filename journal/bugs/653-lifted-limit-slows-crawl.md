# 653. After a lifted limit the queue returns slowly

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 360 pages a second, against over 4,000.

**Cause.** Stopped links returned at the pace that was made for pages that wait for room among held redirects.

**Fix.** They return as fast as the queue has room, unless this holder has put off such pages.

**Test.** `TestAQueueReturnsAtOnceWhenItsLimitIsLifted` in `internal/partition`.
