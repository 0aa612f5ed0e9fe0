# 4501. One slow read strands an orphan

Status: mended

**Found by** an independent check of recovery among faults.

**Showed as** a crawl that changed workers every 1.6 s and saved nothing, while one read of its log took 3 s.

**Cause.** A read counts as failing from its start. Each holder was told that it was cut from the store, and gave the load up.

**Fix.** A holder gives a crawl up only if its own probe fails too, and only three in a row do. See [401](../401-recovery-under-steady-slowness.md).

**Cost.** A worker whose calls hang keeps an orphan for one more second.

**Test.** `TestALoadIsAbandonedOnlyIfAProbeFailsToo` in `internal/worker/hold`, and `TestAnOrphanSavesAgainAlthoughEveryWorkersReadsAreSlow` in `internal/faulttest`.
