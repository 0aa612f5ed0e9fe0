# 334. A new leader shows the replica's lag as 0 while the replica is still away

Status: open
Still wrong: A new leader shows the replica's lag as 0 while the replica is still away.

**Found by** an independent check of the operator's tools.

**Showed as** follows. `replica_lag_seconds` falls to 0 with each new leader while the replica is still away, so a firing `ReplicaBehind` is resolved for an hour.

**Cause.** `coordinator/fixity/replica.go`, `noteLag`, overwrites `BehindSince` from the term's empty `waiting`.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.

The script has passed once since 301 was mended, which may have mended this too.
