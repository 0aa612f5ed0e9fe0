# 315. A full replica loses records that it had

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 503 for four untouched crawls, after a fifth had been renamed while the replica was full, and the store had then lost their segment.

**Cause.** `update` in `catalog/mirror.go` deletes a replaced segment whether or not its successor has arrived.

**Fix.** The replica keeps a segment until it has a sound copy of each that now holds one of its crawls. If such a successor is lost on both sides, the leader makes its records again from the earlier ones, with the names and collections that the index has (`catalog/fallback.go`).

That left two losses. Metadata went back to the earlier version's. And a deleted crawl that had been thinned since stayed damaged, as its present files would have passed for strays. So a record that replaces another now also leaves an amendment in the index, in the same change: its metadata, its encrypted secrets and, for a deleted crawl, its files (`catalog/amendments.go`). Any earlier version then gives the present record. To hold changes back until the replica has them would let a full replica keep the store full.

A change that was made before format 11 has no amendment. And if the store loses both copies of the amendment too, nothing anywhere has the change.

The lost record of a deleted crawl was never noted as damage, so that deleting a damaged crawl would end the alert. The crawls that needed its pages therefore had no warning. It is now noted for as long as users have a crawl that may rely on it.

**Cost.** A deleted crawl's record stays in a replica for as long as that is behind. The leader lists both sides' segments once more, about each minute. The index has one more row for each ended crawl that has been changed, or is kept after its deletion. An older leader would leave that row stale, so it needs format 11.

**Test.** Those of `fallback_test.go` in `internal/coordinator/upkeep`.
