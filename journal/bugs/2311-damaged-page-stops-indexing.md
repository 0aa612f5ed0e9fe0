# 2311. One damaged page leaves 64 MiB of its crawl unindexed

Status: mended

**Found by** an independent check of searching.

**Showed as** a crawl that stayed unindexed, without a reason.

**Cause.** A job failed whole at its first damaged record.

**Fix.** The job ends its portion before the damage, or begins it behind. Only the damage stays a gap, and `indexing_stopped` says so.

**Test.** `TestADamagedPageCostsOnlyItsNeighboursWordsUntilItIsRepaired` in `internal/faulttest`.
