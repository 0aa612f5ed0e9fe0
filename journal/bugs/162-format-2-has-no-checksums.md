# 162. A wrong bit of format 2 passes the upgrade

Status: open
Still wrong: A wrong bit on a lone coordinator of format 2 is not noticed at the upgrade.

**Found by** sorting `docs/limits.md` against the brief. It had an expected failure, but no line among the known issues.

**Showed as** a damaged value that is taken for sound.

**Cause.** That release stored no checksums, and a lone coordinator has no second copy.

**Fix.** None is possible: the damaged disk could as well have been written so.

**Test.** `TestALoneCoordinatorNoticesAWrongBitFromAReleaseWithoutChecksums` in `internal/ledger/member` is expected to fail.
