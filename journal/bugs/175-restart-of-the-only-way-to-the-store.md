# 175. A restart of the only coordinator that reaches the store stops confirmations

Status: partly mended
Still wrong: If a coordinator's unchanged `--store` comes to lead to an up-to-date copy while it restarts, and the others run on but are cut from the store, it confirms to that copy until one of them is back. If they have restarted too, it confirms nothing until then.

**Found by** an independent check that recorded clients' calls.

**Showed as** `saved` standing at 56 for 65 s, and a 503 for a block, while `/healthz` said 200. 059d430 went on.

**Cause.** Since the fix for [150](150-copy-on-slow-store.md), a coordinator that has started must see another's mark in the store, or it may be on a copy. The others can store none.

**Fix.** While the others can store no mark, a coordinator goes by its last comparison with each, which its directory has. That other must have run ever since, its own `--store` must be the same, and its store must have the ledger's last confirmed revision. It goes on comparing, and stops at the first mark that it lacks. [142](../142-a-restart-is-no-move.md) has the options.

**Cost.** A small file for each other coordinator, and a call to it every 3 s. One that restarts with an empty directory or another `--store` still waits, since it looks just like one on a copy.

**Test.** `TestTheOnlyCoordinatorThatReachesTheStoreReliesOnItAfterARestartUnlessThatMayHaveMoved` in `internal/coordinator`. `TestACoordinatorWhoseStoreIsSwappedForAFreshCopyDuringItsRestartDoesNotRelyOnThat` there is expected to fail.
