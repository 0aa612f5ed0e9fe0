# 944. A WASAPI list that grows cannot be imported

Status: mended

**Found by** an independent check of the fixes for imports.

**Showed as** an import that was paused with no file, while its source sealed one each second.

**Cause.** Since 901 any change of the list's count was taken for a shift that had skipped files.

**Fix.** Only a file that leaves can make pages skip another. A list that has changed is read a second time, since growth can hide that. A later reading is enough if its count has not fallen and is met, or if it has found no new file between known ones.

**Cost.** A list that changes is read twice. Files that arrive meanwhile may be left to a repeat.

**Test.** `TestAListThatNeverRestsGivesEachFileThatStays` in `internal/worker/importer`.
