# 363. A full bucket drops the ledger's spare snapshot

Status: mended

**Found by** an independent check of the fix for [361](361-reserve-shrinks-to-one-piece.md), which caused it.

**Showed as** "the store has no copy of the ledger" after the recipe for two bad copies, on a bucket that had been too full for a new epoch's second snapshot.

**Cause.** All epochs before the last sound one lost their data, even if that had a single snapshot.

**Fix.** If it has no spare of its own, the sound epoch before it stays too.

**Cost.** A full bucket holds one more epoch until a compaction succeeds.

**Test.** `TestRestartsPileUpNoSnapshotsInAStoreThatIsTooFullToCompact` in `internal/ledger/witness`, which wants exactly two snapshots. [390](390-restarts-wedge-a-full-bucket.md) has since replaced the rule about epochs.
