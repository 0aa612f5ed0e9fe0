# 112. A worker on a copy of the store has pages counted that the store lacks

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** 90 of 200 saved pages that could not be downloaded, after a move of the store had left one worker out.

**Cause.** A copy has the cluster's claim too.

**Fix.** A worker starts only once it has read a mark that a coordinator has just stored. That first fix left out a store that is too full for a mark, and a worker that runs through the move, whose lease can outlast the restart. So now no upload succeeds, and none is committed, until the store has shown a mark in the ledger's present epoch. Fetching does not wait for that. Marks may use the store's reserve.

**Cost.** A write and a read for each lease, and before a worker's first commit after a convening.

**Test.** `TestNoPageIsSavedToAStoreThatTheCoordinatorsHaveLeft` in `internal/faulttest`, and `TestACopyOfTheStoreLacksAFreshMarkAndOldMarksGo` in `internal/store`.
