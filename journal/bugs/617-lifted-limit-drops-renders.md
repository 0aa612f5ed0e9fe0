# 617. Lifting a limit costs the renders that waited in the store

Status: mended

**Found by** an independent check of rendering.

**Showed as** `not_rendered` for 3,551 of 8,000 pages, in a crawl whose `max_seconds` had held for 4 s and was then lifted.

**Cause.** Those pages were given up as soon as `max_seconds` or `max_bytes` was reached, so that the crawl would end soon.

**Fix.** They wait as routes and links do. They do not keep the crawl from ending, and only its conclusion counts them.

**Cost.** None.

**Test.** `TestPagesThatAwaitRendersInTheStoreReturnIfALimitIsLiftedAndAreCountedIfNot` in `internal/partition`.
