# 370. A replica that hangs stalls `verify` for good

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md) of an independent check.

**Showed as** a `verify` that had not ended after 150 s, with a folder as replica whose files could not be opened.

**Cause.** A call to a folder on a server that has gone heeds no deadline. The probe hung too, so the replica never counted as away. Calls to a bucket end by themselves.

**Fix.** Once a probe has had no answer for a minute, the replica counts as away, and all other calls to it are given up (`fixity/leash.go`). Only that probe goes on waiting, so threads do not pile up.

**Cost.** A check can wait for 70 s. Bytes from the replica are copied once more in memory.

**Test.** `TestAReplicaWhoseCallsNeverReturnHoldsUpNoCheckForLong` in `internal/coordinator/upkeep`.
