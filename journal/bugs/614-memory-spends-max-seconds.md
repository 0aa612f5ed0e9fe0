# 614. A wait for memory uses up `max_seconds`

Status: mended

**Found by** a new test that takes all of a worker's memory away.

**Showed as** a crawl of a well site that finished at `max_seconds` with 48 of 384 pages, after seven minutes without memory. It was shown only in the simulation.

**Cause.** A crawl's clocks stood still without the leader, the store or the disk, but not without room for a page.

**Fix.** They also stand still once the crawl has had no room for a single page for as long as those must fail. Shorter waits are the ordinary pace of a fast crawl.

**Cost.** Such a crawl ends later.

**Test.** `TestNoPageIsLostWhileNoWorkerHasMemoryForLongerThanEveryPatience` in `internal/faulttest`. Its twin for the disk passed without a change.
