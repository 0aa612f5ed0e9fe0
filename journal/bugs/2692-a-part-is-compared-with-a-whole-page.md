# 2692. A damaged record makes a change of an unchanged page

Status: mended

**Found by** an independent check of changes.

**Shows as** a change that removes the page's menu, under a watch with `within`, once one of two records is damaged or cold. The list also gets 503.

**Cause.** That capture's whole text was compared with the other capture's part. Each reading of a damaged record took two seconds, one after another.

**Fix.** Parts are compared only if both captures have one. Otherwise both whole texts are, so an edit outside the part is then listed. A call reads each record once, and waits for damage only once.

**Test.** `TestADamagedRecordMakesNoChangeOfAnIgnoredLineAndHidesNoEdit` in `internal/faulttest`.
