# 2243. A silent worker's turn does not count as the quick connection

Status: mended

**Showed as:** short rests on two connections, while a worker was slow to call the gate.

**Found by** an exact audit of addresses in the gate's simulation ([224](../224-lanes.md)).

**Cause.** A parked claim's limits do not count as its host's. The host then seemed to have no short rests, though a quick turn was open.

**Fix.** A parked claim's open turns count by its own limits.

**Test.** `TestAnAddressCountsAllThatHoldsItsConnections` in `internal/gate`.
