# 4306. A stranger's title runs as a formula

Status: mended

**Found by** an independent check of the clients.

**Showed as** the value 42 in LibreOffice, for the title `News;=6*7;` in the CSV of changes.

**Cause.** Only the start of a cell was marked. A spreadsheet that parts cells at semicolons begins new ones within the text.

**Fix.** Each piece after a semicolon, a tab or a line break is marked by itself. Quoting the cell would not do, since a reader that parts only at semicolons ignores a quote that follows a comma.

**Cost.** A text with a line that begins with a dash has an apostrophe there. An import takes it off.

**Test.** `TestNoTextBecomesAFormulaAndEachComesBack` and `FuzzAsText`.
