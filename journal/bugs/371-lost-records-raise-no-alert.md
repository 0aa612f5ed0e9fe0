# 371. Lost records raise no alert

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md) of an independent check.

**Showed as** `crawls_damaged` at 0 and an empty `list --warning damaged`, after both copies of a segment under `ended/` were lost.

**Cause.** Only readers of archives noted damage. The patrol merely logged a lost record.

**Fix.** The one function that reads records notes the segment as damage to each of its crawls. The leader takes the note back once the store has the record again.

**Cost.** The first read that meets the loss waits up to 2 s for the ledger.

**Test.** `TestALostRecordCountsAsDamageUntilItIsRestoredOrDeleted` in `internal/coordinator/upkeep`.
