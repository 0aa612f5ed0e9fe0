# 5282. The parts of an earlier try pass for those of a repeat

Status: mended

**Found by** an independent check of the fix of [5262](5262-a-repeat-in-parts-publishes-a-paused-import.md).

**Showed as** seven pages of a signed-in crawl in public, after an import in four parts, a repeat without parts, and a repeat in four parts.

**Cause.** The repeat's first part took the first try's parts for its fellows, and settled the list.

**Fix.** A part does not count if it overlaps a cancelled import that awaits its list and is no older.

**Cost.** None.

**Test.** `TestThePartsOfAnEarlierTryDoNotCompleteARepeat` in `internal/faulttest`.
