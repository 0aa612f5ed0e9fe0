# 984. A failed formula in a table's first column hides that row's seed

Status: mended

**Found by** reading tables of seeds as spreadsheets save them.

**Showed as** the row `#N/A,http://a.org/` passed over, with only a count in the notes.

**Cause.** It begins with `#`, as a comment does.

**Fix.** A spreadsheet's error values are no comments, where the seeds are in another column.

**Cost.** None.

**Test.** `TestAFailedFormulaIsNoComment` in `internal/crawl/seedfile`.
