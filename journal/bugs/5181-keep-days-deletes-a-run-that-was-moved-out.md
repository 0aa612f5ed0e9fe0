# 5181. `keep_days` deletes a run that format 14 had moved out of its collection

Status: partly mended

**Found by** an independent check of the fix of [4201](4201-keep-days-destroys-captures.md).

**Showed as** a run that was deleted after the upgrade, although the manual said that it is spared.

**Cause.** Format 14 did not write `has_moved`.

**Fix.** A run in no collection is also spared while its schedule names one. If the schedule names none either, nothing tells such a run from one that never had a collection. The changelog has an upgrade step for that.

**Cost.** The runs that a schedule made before it got a collection stay listed until a user deletes them.

**Test.** `TestKeepDaysSparesARunThatHasLeftItsCollectionOrOutlivedIt` in `internal/faulttest`.
