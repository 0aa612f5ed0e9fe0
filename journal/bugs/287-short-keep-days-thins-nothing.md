# 287. A `keep_days` that is shorter than a schedule's period frees nothing

Status: mended

**Found by** following a lead from an independent check of pruning, which had blamed faults and the replica.

**Showed as** four copies of one film from four pruned runs.

**Cause.** Each run was pruned before the next had ended, so nothing repeated it yet. A run that keeps pages was never examined again.

**Fix.** Such a run is marked, and examined again when the next finished run of its schedule is pruned.

**Cost.** A second exam for a run that is pruned while it is its schedule's latest, or while a later one runs.

**Test.** `TestKeepDaysTakesRepeatsAlthoughItIsShorterThanTheTimeBetweenRuns` in `internal/faulttest`.
