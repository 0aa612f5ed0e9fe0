# 334. A new leader shows the replica's lag as 0 while the replica is still away

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a `replica_lag_seconds` that fell to 0 with each new leader, so that a firing `ReplicaBehind` was resolved for an hour.

**Cause.** `noteLag` overwrote the ledger's time from a list that each term began empty.

**Fix.** The fix of 301 mended it: a term inherits that time, and keeps it until it has reached the replica and seen what is owed.

**Cost.** None.

**Test.** `TestANewLeaderKeepsTheLagOfAReplicaThatIsStillAway` in `internal/coordinator/upkeep`, which fails without the inheritance.
