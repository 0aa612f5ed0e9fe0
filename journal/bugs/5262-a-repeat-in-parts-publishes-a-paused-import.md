# 5262. A repeat in parts publishes what a paused import has

Status: mended

**Found by** an independent check of the fix of [5240](5240-a-repeat-publishes-a-paused-import.md).

**Showed as** seven pages of a signed-in crawl in public, while a repeat with `--parts 8` read the last file.

**Cause.** The first part passed over all its files, and ended before the second was submitted. It found no open sibling, and settled the cancelled import.

**Fix.** Beside a cancelled import that awaits its list, a part counts the parts that have not been made as open.

**Cost.** If only some parts of such a repeat are ever made, they and the cancelled import stay withheld until an admin releases them.

**Test.** `TestAPausedImportIsNotPublicUntilAllPartsOfItsRepeatHaveEnded` in `internal/faulttest`.
