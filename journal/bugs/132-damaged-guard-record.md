# 132. One wrong bit in guard.json keeps a coordinator out

Status: partly mended
Still wrong: A wrong bit that raises the `format` in a coordinator's `guard.json` keeps it out until its directory is emptied.

**Found by** an independent check of the known issues.

**Showed as** a coordinator that said it belonged to another cluster, or to a newer release.

**Cause.** The record had no checksum.

**Fix.** It has one, and a disk with a wrong one counts as empty. The other parts of that lead were not reproduced: a deposed leader's disk can now cost only unconfirmed changes, and an unreadable last object of the ledger was not tried.

**Test.** `TestAWrongBitInTheGuardsRecordMakesTheDiskCountAsEmpty` in `internal/ledger/member`.
