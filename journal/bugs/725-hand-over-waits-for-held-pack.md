# 725. A hand-over waits for a pack that is held back

Status: mended

**Found by** the recorded check, as a part of [713](713-shares-among-faults.md).

**Showed as** a crawl that stood still for 7 to 9 s while its holder drained and the store was slow.

**Cause.** A worker sends a slow store a pack only every few seconds. A crawl that had wound down waited for that, up to twice.

**Fix.** For 15 s after a hand-over begins, the worker holds no pack back. With uploads of a second, the longest of four simulated stalls fell from 6.4 s to 1.9 s.

**Cost.** Such a worker sends a slow store more packs, though never more than four shared ones at once.

**Test.** `TestAHandOverWaitsOnlyForItsOwnUploadsToASlowStore` in `internal/faulttest`.
