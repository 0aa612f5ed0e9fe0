# 291. Three stops say why

Bugs [116](bugs/116-restart-without-store.md), [175](bugs/175-restart-of-the-only-way-to-the-store.md) and [307](bugs/307-full-disk-stops-start.md) stay open. [The earlier arguments](213-three-stops-that-stay.md) still hold.

## What a stopped cluster answers
We killed all three coordinators while a mock bucket answered 503, and again while it refused every upload. Each time `/metrics` answered 200, and the other calls that we tried got 503 at once: `/healthz`, the operator's view, a list and a suspend.
But they said only that the cluster is not available, and the reason was in the log.

The operator's `GET /v1/cluster` now gives that reason and its remedy. Others get the old words: their tokens cannot be checked without the ledger, and the store's errors name its address.
A coordinator that has yet to join a raft group has not tried the store, and gives no reason.

## Further ideas, none built
| bug | idea | why not |
|---|---|---|
| 116 | take a suspend or a cancel, and apply it once the ledger opens | The token may have been deleted in the store's copy, and a cancel cannot be undone |
| 307 | serve reads from good disks, and list the ledger's folder before each, to see that no other set has confirmed anything | It may be safe. But only deletions make room, and those need an open epoch, so the operator would still need `--ledger-store` |
| 307 | go on in the old epoch, without a claim | A copy of the disks could do the same, and both sets would confirm changes once there is room |
| 175 | believe the last mark of a coordinator that has not restarted | That is the last option of [142](142-a-restart-is-no-move.md), which could lose an upload |
