# 4502. A dead worker's lease never ends

Status: mended

**Found by** an independent check of recovery among faults.

**Showed as** crawls that stayed with a dead worker, while other workers were often late and the ledger stalled every 9 s.

**Cause.** Each stall started the dead worker's clock anew, as long as any worker had just returned from any silence.

**Fix.** Only returns from the stall itself count, and silence is also counted in pulses, across stalls and leaders. See [401](../401-recovery-under-steady-slowness.md).

**Cost.** None.

**Test.** `TestADeadWorkersLeaseEndsHoweverOftenTheLedgerStalls` in `internal/ledger/rules`.
