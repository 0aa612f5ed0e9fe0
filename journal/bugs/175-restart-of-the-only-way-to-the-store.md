# 175. A restart of the only coordinator that reaches the store stops confirmations

Status: open
Still wrong: If only one coordinator reaches the store, and it restarts, counts stand still and changes get 503 until another reaches it.

**Found by** an independent check that recorded clients' calls.

**Showed as** `saved` standing at 56 for 65 s, and a 503 for a block, while `/healthz` said 200. 059d430 went on.

**Cause.** Since the fix for [150](150-copy-on-slow-store.md), a coordinator that has started must see another's mark in the store, or it may be on a copy. The others can store none.

**Fix.** Two were built and undone, since each could confirm an upload to a copy ([142](../142-a-restart-is-no-move.md)). Nothing but a fresh mark tells the store from an up-to-date copy of it.

[Further ideas](../213-three-stops-that-stay.md) were found unsafe too.

**Test.** `TestTheOnlyCoordinatorThatReachesTheStoreReliesOnItAfterARestart` in `internal/coordinator` is expected to fail.
