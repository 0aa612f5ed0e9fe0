# 5132. An import at its `max_pages` runs for ever

Status: mended

**Found by** an independent check of the clients.

**Showed as** an import that was handed out 20 times a second.

**Cause.** An import reads no limits, but the ledger rejected its commits beyond this one.

**Fix.** A change of an import's limits or scope gets 409. The ledger ignores a `max_pages` that an import has from an earlier release.

**Cost.** A program that sent such a change now gets an error.

**Test.** `TestARunningImportTakesANewDelayAndRefusesLimits` in `internal/faulttest`.
