# 743. A borrower's pages are saved to a copy of the store

Status: mended

**Found by** the simulation of a store that is moved, in about one run of twelve.

**Showed as** a finished crawl that could not be downloaded, since one of its packs lay only in the old store.

**Cause.** A worker proves its store for each epoch that it knows of. A borrower on the old store stored a pack just before it heard of the new epoch, and its holder, whose own store was proven, committed that.

**Fix.** A borrower reports the epoch of its proof. Before a holder commits in a later one, it looks for those objects in its own store. If one is missing it releases the partition, and the pages are fetched again.

**Cost.** A read of one byte for each pack that borrowers store around a convening.

**Test.** `TestNoPageIsSavedToAStoreThatTheCoordinatorsHaveLeft` in `internal/faulttest`.
