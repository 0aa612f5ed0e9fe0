# 5242. A part that was moved returns to the collection that it left

Status: mended

**Found by** an independent check of the fixes of imports.

**Showed as** pages in a public collection, after their part had been moved to a private one and the last part of their list had ended.

**Cause.** The last part settles its siblings ([460](../460-withholding-a-list.md)). It entered each in the collection that its record names, but a move after the end writes only a label.

**Fix.** A sibling is settled in the collection that its label names. If other collections have its originals, they are told too.

**Cost.** None.

**Test.** `TestAPartThatIsMovedBeforeItsListEndsIsSettledInItsNewCollection` in `internal/faulttest`.
