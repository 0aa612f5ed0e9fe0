# 2692. A damaged record makes a change of an unchanged page

Status: mended

**Found by** an independent check of changes.

**Shows as** a change that removes the page's menu, under a watch with `within`, once one of two records is damaged or cold.

**Cause.** That capture's whole text was compared with the other capture's part.

**Fix.** Parts are compared only if both captures have one. Otherwise both whole texts are, so an edit outside the part is then listed.

**Test.** `TestADamagedRecordMakesNoChangeOfAnIgnoredLineAndHidesNoEdit` in `internal/faulttest`.
