# 177. A trial restore deletes from the live cluster's replica

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a replica that lacked new crawls' records in 17 of 60 samples, and a crawl that lost its copy when it was deleted in the trial alone. The live cluster showed no lag.

**Cause.** The replica bears the cluster's identity, which every copy of the store shares.

**Fix.** The replica names a baton that only its owner's store has, and a copy of the cluster gets the replica only by `ledger restore --take-over`. See [172](../172-a-copy-owns-nothing.md). An earlier fix repeated marks of the store in the replica for five minutes. It protected no records, and no cluster that was stopped.

**Cost.** One flag in a disaster.

**Test.** `rivals_test.go` in `internal/coordinator/upkeep`.
