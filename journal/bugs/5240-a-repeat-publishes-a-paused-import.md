# 5240. A repeat publishes what a paused import has

Status: mended

**Found by** an independent check of the fixes of imports.

**Showed as** three pages of a signed-in crawl in public, while a repeat with a new password read the rest of their list.

**Cause.** The repeat cancels the paused import before the repeat is made. The ledger so saw no open sibling ([460](../460-withholding-a-list.md)), and ended the import as a plain one.

**Fix.** That cancel counts the repeat as an open sibling. The repeat's end then settles both.

**Cost.** If the repeat is refused, and none follows within an hour, the cancelled import stays withheld until an admin releases it.

**Test.** `TestAPausedImportIsNotPublicUntilItsRepeatHasReadTheList` in `internal/faulttest`.
