# 132. One wrong bit in guard.json keeps a coordinator out

Status: mended

**Found by** an independent check of the known issues.

**Showed as** a coordinator that said it belonged to another cluster, or to a newer release.

**Cause.** The record had no checksum.

**Fix.** It has one, and a disk with a wrong one counts as empty. The format lies outside it, so that a newer release's record is never taken for a damaged one. That was thought to leave a wrong bit that raises the format, but no bit makes more of a 9, and a lower one does no harm. The test tries every bit, and will fail when that changes. The format's number stands twice, since no checksum of a newer release can be checked. Without that, one bit turned 10 into 30, as the test showed as soon as the number had two digits.

**Cost.** None.

**Test.** `TestNoWrongBitInTheGuardsRecordKeepsItsCoordinatorOut` and `TestAWrongBitInTheGuardsRecordMakesTheDiskCountAsEmpty` in `internal/ledger/member`.
