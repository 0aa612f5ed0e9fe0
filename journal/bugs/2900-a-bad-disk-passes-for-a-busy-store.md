# 2900. One bad disk passed for a busy store, and a worker committed less often

Status: mended

**Found by** `.ci/run`. `TestSavingGoesOnWhileOneDiskOfTheStoreStarves` saw a pause of 4.1 s, and allows 4 s.

**Showed as** a count of saved pages that stood still for two to four seconds, and not for one or two, while one disk of the store starved.

**Cause.** A worker spaces its commits by five times what its last two uploads took, to spare a busy store. An upload that meets the bad disk waits 0.2 to 0.45 s
for each name before it tries the next, and those waits were counted. Two such uploads in a row made the interval 2 or 3 s, and the next pack's own hedges came on top.

**Fix.** The store says how long the name took that it accepted (`store.Timed`), and the worker counts only that. A store that is slow under every name still gets fewer packs.

**Test.** `TestOnlyAStoreThatIsSlowUnderEveryNameGetsFewerPacks` in `internal/worker/ship`. The fault test is unchanged. Its longest pause in each run:

| | runs | median | 2.3 s or more | longest |
|---|---|---|---|---|
| before, seed 0 | 1,138 | 1.6 s | 44 | 3.3 s |
| after, all seeds, over half of them seed 0 | 1,173 | 1.4 s | 3 | 2.4 s |
