# 656. A pause of all nodes together counts as running time

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 38 of 41 pages missing under `max_seconds`.

**Cause.** The lease survives such a pause, and a crawl took off only the halts that it had seen begin.

**Fix.** A worker adds up the gaps of over 2.5 s in its own running, and its crawls take them off their clocks.

**Test.** `TestAPausedMachineUsesUpNoLimit` in `internal/partition`, and `TestAStallIsCountedOnceByWhoeverLooksFirst` in `internal/worker/health`.
