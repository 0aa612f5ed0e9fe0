# 101. Changes are confirmed while the store lacks them

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** revoked tokens that worked again, lifted takedowns and vanished uploads, after trouble at the store and old or empty disks.

**Cause.** `Ledger.Confirm` was content once every coordinator had a change, but a restore goes by the store.

**Fix.** No change is confirmed until the store has it: see [the door](../132-one-door-for-changes.md).

**Cost.** In an outage of the store every change gets 503, although it is in force.

**Test.** `TestNoChangeIsConfirmedUntilTheStoreHasIt` in `internal/coordinator/server`.
