# 345. A worker uses a gateway that leads to a copy of the store

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a worker that took 20 new leases a second, and pages that were counted and lost, when one of its two gateways still led to the old bucket.

**Cause.** A mark was read through whichever gateway was next.

**Fix.** It is read through all. One that has the cluster's claim and lacks the mark is not used until a later mark is found there. Whatever was uploaded before that is not committed.

**Cost.** A gateway that hangs delays each such check by a second.

**Test.** `TestAGatewayThatLeadsToACopyIsSetAsideUntilItHasAMark` in `internal/store`.
