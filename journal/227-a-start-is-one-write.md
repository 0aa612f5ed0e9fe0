# A start is one write

## The problem
At the design target a start took 246 to 328 ms at p50. Delaying each kind of call showed why: a start waited for 7.5 rounds of raft and 7.7 requests to the store. They were the token's barrier, the admission, the barrier of the worker's `Watch`, the ledger's backup, and two grants with a write of the inventory each: one to look the name up, and one to fetch.

The floor is the admission's write and one call to the leader, which is 24 ms with the delays below.

## Figures
`lab/slow-starts.sh` has 20 ms for raft, 15 ms for the store and 4 ms for the leader. The runs were on three cores of a crowded machine.

| in ms | p50 | p99 |
|---|---|---|
| with those delays, before: seeds 1 to 3 | 285, 286, 285 | 414, 433, 410 |
| now | 32, 34, 34 | 55, 61, 68 |
| without delays (`lab run idle-starts`), before: one run | 34 | 67 |
| now | 8 | 24 |

The steps were not timed one by one. The prototypes had gone from 299 ms to 145 without the two barriers and the backup, and to 70 without the inventory.
The kernel had no `netem`, and `fairshare up` leaves no place for a proxy between coordinators. So the script compiles two sleeps into a build of its own.

In one storm of `lab/promises` (seed 22701, with `--calm 30 --storm 210`), the p99 of starts among faults was 1.18 s, and every row on politeness held. Row 173 broke once: its script does not expect a watch to fetch the pages of a deleted run again.

## What went, and why that is safe
- **The wait for the backup.** It gave up after 0.4 s, so it never was a guarantee.
- **The token's barrier.** The crawl's transaction already depended on the tenant's tokens, so a revoked token starts nothing. A token that the coordinator does not know gets a barrier. So does each refusal of the handler, or a revoked token could learn the crawl of a repeated key. Admission takes a barrier unless it sees room, since a stale count could refuse or queue a crawl wrongly.
- **The barrier of `Watch`,** if the call was waiting, its only news are crawls without a commit, and a barrier began at most 0.5 s before the call.
- **The first grant.** A new crawl looks its first 64 hosts up before it asks the gate, and waits at most 0.2 s for that.
- **The write of the inventory.** `gate/provisional.go` has the three rules.

## What the next leader pays
The plan was that the next leader waits 0.75 s. That is too little, since a request that is cut at 0.75 s still needs its rest. It is also too much, in three ways:
- The time counts from the last pulse of the old leader, not from the election. So the election itself uses it up, in part or in whole.
- The wait ends when every lease has been heard. Grants that were given with a wait are then ordered again.
- Only hosts and addresses that the inventory does not mention wait, since no others are granted provisionally. So a running crawl loses nothing at the hosts that it has, on grants or on tickets.

What remains: if a worker is lost together with the leader, new hosts wait until 0.75 s after the last pulse, and then for one rest of at most 1.5 s. A second election within that time finds no inventory, and waits for every lease.

`TestAuditCatchesPlantedBugsOfProvisionalGrants` breaks seven rules, one at a time, and the simulation's audit finds each. With all of them, 2,000 seeds of two kinds of storm held.

## A crawl that a restore loses
We guessed that its packs were all that it could leave. The first test with extents left one, and a longer test left a sealed file, since the sweeper spares the folder of a crawl without a record. Deleting such folders was rejected: after a restore from an old backup they may be all that is left of a crawl. Now nothing is written to a crawl's folder until the store has the crawl. A fast crawl's first commit may therefore go into a pack, and be copied once more.

## Limits
- These starts still wait for the inventory, which is one more round: at a host or an address that others use or have lately used, and with a delay over 1.5 s. A curator's crawl in a collection, or a crawl with a base, keeps the barrier of that check.
- A timer cuts a provisional request. A worker that freezes before the confirmation cuts its request only when it thaws.
- A body that breaks the API's schema gets its 422 without a barrier, so a token that was revoked a moment ago may get that in place of 401.
- A crawl that a coordinator has loaded counts as backed up, so that sealing can make room in a full store. Losing such a crawl in a restore can still leave files.

## Tests that were replaced
- `TestNoSiteHearsOfACrawlBeforeTheStoreHas` asserted the wait for the backup. `TestAStartDoesNotWaitForTheStore` and `TestACrawlThatARestoreHasLostStopsAndLeavesNothingBehind` take its place.
- `TestAUserWhoFollowsAWarningsAdviceGetsThePage` now lets a second pass after it starts the cluster's first renderer. Workers hear of that with their next report, and in 1 run of 150 the quicker crawl had ended before.

An independent check found that the first replacement had dropped the old test's `judgeStarts`, and put that back. The two tests are now as strict as the old one. The advice test's wait is on simulated time, and changes no assertion.
