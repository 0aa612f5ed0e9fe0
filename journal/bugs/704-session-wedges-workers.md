# 704. A session's file wedges workers

Status: partly mended
Still wrong: A large session's stand-ins are in no memory account, and a worker waits without a bound for work that does not stop.

**Found by** an independent check of the isolation between tenants.

**Showed as** workers that computed for minutes, or ran out of memory.

**Cause.** Stand-ins took quadratic time outside any turn, and their tries 9 MiB.

**Fix.** They take linear time, one at a time for each tenant, and lie in sorted lists.

**Cost.** Stand-ins of base64 change after its sixteenth short piece.

**Test.** `TestAStandInTakesWorkInProportionToItsSecret` in `internal/web/signin`.
