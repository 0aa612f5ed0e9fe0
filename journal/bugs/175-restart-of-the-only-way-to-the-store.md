# 175. A restart of the only coordinator that reaches the store stops confirmations

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** `saved` standing at 56 for 65 s, and a 503 for a block, while `/healthz` said 200. 059d430 went on.

**Cause.** Since the fix for [150](150-copy-on-slow-store.md), a coordinator that has started must see another's mark in the store, or it may be on a copy. The others can store none.

**Fix.** While the others can store no mark, a coordinator goes by its last comparison with each, which its directory has. Neither may have another `--store` since, and its store must have the ledger's last confirmed revision. It goes on comparing, and stops at the first mark that it lacks. [142](../142-a-restart-is-no-move.md) has the options.

**Cost.** A small file for each other coordinator. One that restarts with an empty directory or another `--store` still waits, since it looks just like one on a copy.

**Test.** `TestTheOnlyCoordinatorThatReachesTheStoreReliesOnItAfterARestartUnlessThatMayHaveMoved` in `internal/coordinator`.
