# 251. A watch never fetches the links that a limit left pending

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** 15 of 40 articles after four runs of `watch --max-time 20s`, without a warning. The other limits did the same.

**Cause.** A pending link has no entry in the index, so it was no leftover, and the page that has it was skipped for good.

**Fix.** The next run reads a cut run's pages again, and hands on what it does not finish. See [150](../150-when-a-page-is-done.md). A search of a saved page was also cached by its URL alone, so that two runs' versions of one page passed for each other.

**Cost.** Each cut run's pages are read from the store by every run until its links are done. Only its last 50,000 pages count, and only 128 cut runs are handed on. Runs of format 9 before the latest are not looked into.

**Test.** `TestLaterRunsCarryOnWhereALimitHasStoppedOne`, `TestAPendingLinkThatFailsInALaterRunGetsItsTriesAndNoMore` and `TestAWatchCarriesOnFromRunsThatHaveBeenPruned` in `internal/faulttest`.
