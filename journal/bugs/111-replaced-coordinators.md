# 111. Replaced coordinators go on answering

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a confirmed block that was lost, and a deleted token that was accepted, 30 s after a restore elsewhere.

**Cause.** Coordinators that reach neither the store nor their successors learn nothing of them.

**Fix.** A coordinator answers users only for two minutes after it last reached the store, and a restore waits for as long unless the old coordinators are known to be gone. See [171](../171-a-lease-from-the-store.md). This file used to say that no fix was possible, which assumed that the API must outlast any outage of the store.

**Cost.** After two minutes without the store, users can only suspend and cancel.

**Test.** `TestASetAnswersUsersForTwoMinutesWithoutTheStore` and `TestASetThatWasReplacedWhileItKeptAWorkerShowsNothingStale` in `internal/ledger/witness`.
