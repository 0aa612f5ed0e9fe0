# 112. A worker on a copy of the store has pages counted that the store lacks

Status: partly mended
Still wrong: A worker can still save pages to a copy of the store if the real one is full when it starts, or for a moment if it kept running through the move.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** 90 of 200 saved pages that could not be downloaded, after a move of the store had left one worker out.

**Cause.** A copy has the cluster's claim too.

**Fix.** A worker starts only once it has read a mark that a coordinator has just stored. It checks again with each new lease, but does not wait for that, since leases must be had in outages too.

**Cost.** A write and a read at each start of a worker.

**Test.** `TestACopyOfTheStoreLacksAFreshMarkAndOldMarksGo` in `internal/store`.
