# 2240. A new gate takes a full address for an empty one

Status: mended

**Showed as:** a ninth connection, or a second quick one, just after an election.

**Found by** an exact audit of addresses in the gate's simulation ([224](../224-lanes.md)).

**Cause.** A host was counted at its address when it was settled. So the first host that a new gate settled found no others there.

**Fix.** A host that an earlier gate had placed is counted as soon as it is reported.

**Test.** `TestAnAddressCountsAllThatHoldsItsConnections` in `internal/gate`.
