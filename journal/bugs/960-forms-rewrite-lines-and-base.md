# 960. Forms rewrite a description, and drop a schedule's base

Status: mended

**Found by** a test that opens and saves each form with every setting in use, and by reading the forms for it.

**Showed as** metadata with Windows' ends of lines being trimmed, split and sent again although nobody had edited it. A schedule with a crawl's id as `dedup_against` lost that when its collection was changed, and was said to store everything.

**Cause.** A browser changes the ends of lines in a text area's `value`, but not in the `defaultValue` with which it was compared. The form knew only two of the three ways to deduplicate.

**Fix.** Text areas get their text as the browser will return it. A base counts as storing only changes, and stays unless that box is unticked.

**Cost.** None.

**Test.** `TestSavingEachFormAsItOpensChangesNothing` and `TestAScheduleKeepsItsBaseInAnotherCollection` in `internal/coordinator/dashboard`.
