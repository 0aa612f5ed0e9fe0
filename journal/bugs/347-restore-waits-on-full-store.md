# 347. A restore into a full store waits ten minutes after there is room

Status: mended

**Found by** a reading of the code.

**Showed as** an object that stayed missing in a simulation, although the replica had it and the store had room again.

**Cause.** A repair that the store refused was put off like one for which the replica lacks the pieces.

**Fix.** It is tried again after a few seconds.

**Cost.** None.

**Test.** `TestAnObjectIsRestoredSoonAfterAFullStoreHasRoom` in `internal/coordinator/upkeep`.
