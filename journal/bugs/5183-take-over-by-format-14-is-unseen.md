# 5183. A take-over by format 14 does not shut out an upgraded copy

Status: mended

**Found by** an independent check of the fix for 4207.

**Showed as** an upgraded copy erasing files in the replica, after the operator had gone back to the earlier release and taken the replica over. The new owner was then locked out at its own upgrade.

**Cause.** The batons of format 14 were read only while there was no era.

**Fix.** Those that are newer than the newest era always count.

**Cost.** Each check of the baton makes two more listings and about three reads.

**Test.** `TestATakeOverByFormat14ShutsOutAnUpgradedCopy` in `internal/store`.
