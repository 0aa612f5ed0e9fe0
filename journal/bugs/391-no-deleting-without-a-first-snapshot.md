# 391. Nothing can be deleted while a new epoch's first snapshot does not fit

Status: mended

**Found by** the work on [390](390-restarts-wedge-a-full-bucket.md), with a bucket 15 MB beyond its quota and a reserve of 16 MiB.

**Showed as** coordinators that started, but answered 503 to a deletion and freed nothing.

**Cause.** Cancelling and deleting began by looking the crawl up as if to show it. That fails until the epoch has a snapshot, since its counts might fall.

**Fix.** While the store is full, a lookup whose result nobody sees takes the crawl's latest state. Cancelling then does not wait for a last commit, which could not be stored.

**Cost.** None. As ever on a full store, such a call takes effect, but gets 503 until there is room to confirm it. Crawls that are still in the ledger cannot be shown or listed until then, so whoever deletes must know an id, or take one from the names under `warc/`.

**Test.** `TestDeletingMakesRoomForAnEpochsFirstSnapshot` in `internal/faulttest`.
