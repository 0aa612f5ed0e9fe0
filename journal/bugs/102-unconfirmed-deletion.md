# 102. A 503 and then a 404 pass for a deletion

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a command that succeeded, and whose pages were public again after the loss of one disk.

**Cause.** Only successes waited for the store, and clients took a repeat's 404 for one.

**Fix.** A change's 404 and 409 wait for the store too. See also 130.

**Cost.** In an outage those are 503s.

**Test.** `TestNoChangeIsConfirmedUntilTheStoreHasIt` in `internal/coordinator/server`.
