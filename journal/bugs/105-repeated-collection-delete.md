# 105. A repeated DELETE destroys a newer collection

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** public links that gave 404, and a kept article that was gone from the store.

**Cause.** Each route declared its own `Idempotency-Key`, and this one had none.

**Fix.** The door notes the key in the change's transaction, and also when a DELETE finds nothing. Its first version noted it in the first of a call's two steps, so that deleting an import only cancelled it. The test of all routes found that.

**Cost.** 128 bytes of the ledger for a day.

**Test.** `TestNoRepeatUndoesALaterChange` and `TestEveryChangingRouteTakesAKeyAndHasACase` in `internal/coordinator/server`.
