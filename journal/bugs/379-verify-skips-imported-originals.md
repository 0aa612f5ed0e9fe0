# 379. `verify` calls an import sound whose originals are lost

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** "0 damaged" for an import whose download with originals failed.

**Cause.** An imported revisit names no crawl, so an import had no sources.

**Fix.** Its revisits are looked up in its collection, and its loans count ([376](376-damage-to-a-loan-is-silent.md)). Damage to an import is passed on to those of its collection that rely on it. An independent check then found that a repeated import fetched such a sound one again, and that a lender counted although its originals had been imported anew. So only an import's own damage has it repeated, and a whole lender counts only while an original is missing. A damaged one whose originals have been replaced lends no more.

**Cost.** Verifying an import takes a lookup for each revisit. If an original lies in a crawl of our own, its damage shows on the import only once that is verified.

**Test.** `TestAnImportWhoseOriginalsAreLostIsDamaged` and `TestMendingAnImportNeitherDoublesNorBlamesOneThatOnlyReliesOnIt` in `internal/faulttest`.
