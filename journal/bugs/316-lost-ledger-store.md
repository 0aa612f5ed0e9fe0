# 316. No step brings back a cluster whose `--ledger-store` is lost

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 503 for every call, for good, although the store and all three coordinators' disks were sound.

**Cause.** Once the ledger's copy lies apart, an empty `--ledger-store` is taken for a wrong one. That is right, since only that copy tells old disks from good ones. But the guide did not say how an operator tells the cluster that it is lost.

**Fix.** The guide has the step, which the program already allowed: delete `ledger/apart` from the store. With it the same script's cluster served again.

**Cost.** None.

**Test.** `TestOnlyTheFirstLedgerStoreIsClaimed` in `internal/store` now ends with that step.
