# 344. A coordinator on a copy of the store confirms uploads that the store lacks

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** an upload that got 201 from the one coordinator that a move of the store had left out, and was lost.

**Cause.** Only workers looked for a mark ([112](112-worker-on-store-copy.md)).

**Fix.** A coordinator that starts looks for the others' marks in its own store, and stays out if more of them are missing than there. If it gets none within 1.5 s, as in an outage of the store, it serves and goes on looking.

**Cost.** A write and a read before a coordinator serves. Of two that disagree, neither serves.

**Test.** `TestACoordinatorThatNamesACopyOfTheStoreStaysOut` in `internal/coordinator`.
