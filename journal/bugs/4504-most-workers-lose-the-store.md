# 4504. If most workers lose the store, no crawl moves

Status: mended

**Found by** an independent check of recovery among faults.

**Showed as** crawls that stood still on three of five workers, although the other two and the leader reached the store.

**Cause.** A worker was barred only while most workers were well.

**Fix.** One well worker is enough, if the failing worker's disk is full or the store answers the leader. See [401](../401-recovery-under-steady-slowness.md).

**Cost.** While most workers are cut from the store, the others probe it every 2 s.

**Test.** `TestMostWorkersAreBarredIfTheirTroubleIsTheirOwn` in `internal/coordinator/health`.
