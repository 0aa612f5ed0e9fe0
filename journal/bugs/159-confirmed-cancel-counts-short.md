# 159. A confirmed cancel answers with counts that are too low

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a cancel's 200 with 0 saved pages, of a crawl that then had 31, while the store hung for 3 s. Meanwhile WASAPI gave its empty list as whole.

**Cause.** The body was made before the wait for the store, from the head that was witnessed then. WASAPI looked at that head too.

**Fix.** The door describes a cancelled crawl again after that wait. WASAPI waits for a crawl whose last pages are not witnessed, as for one that is not sealed.

**Cost.** One more read for each cancel.

**Test.** `TestAConfirmedCancelHasTheFinalCounts` in `internal/faulttest`.
