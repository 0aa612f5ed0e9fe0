# 117. One wrong bit in a webhook's backlog stops its events

Status: mended

**Found by** an independent check of the known issues.

**Showed as** 1,536 of 2,202 events delivered, and no later one.

**Cause.** A batch was stored once, and a damaged one was tried for ever.

**Fix.** Each batch has a twin. If both are damaged, its events count as `dropped`, and the later ones go on.

**Cost.** Twice the objects under `events/`.

**Test.** `TestABacklogOfEventsComesBackFromTheStoreInOrderAndLeavesNothingThere` in `internal/coordinator/upkeep`.
