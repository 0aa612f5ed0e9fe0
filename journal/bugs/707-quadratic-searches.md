# 707. A list of numbers or a small PDF hangs workers

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** cores that stayed busy after a cancel.

**Cause.** Quadratic loops in `classOf` and in pdfcpu.

**Fix.** Points are counted once, pdfcpu's input is metered by its cost, and the renderer's search follows its context.

**Cost.** None known.

**Test.** `TestALongListOfNumbersIsSketched` in `internal/web/novelty`, and `TestTheLibraryIsNotGivenAnObjectThatTakesQuadraticTime`.
