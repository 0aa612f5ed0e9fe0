# 2241. A fresh grant does not count as the quick connection

Status: mended

**Showed as:** short rests on two connections, for one request, when a second host began at an address.

**Found by** an exact audit of addresses in the gate's simulation ([224](../224-lanes.md)).

**Cause.** A grant counted as quick once its order was sent, but the address was not counted again then.

**Fix.** A grant counts from when the gate decides on it.

**Test.** `TestAnAddressCountsAllThatHoldsItsConnections` in `internal/gate`.
