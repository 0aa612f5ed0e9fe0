# 962. Two imports of one list at once double every capture

Status: mended

**Found by** an independent check of clients' records against the promises.

**Showed as** two imports that both ran, in four of four tries.

**Cause.** Earlier imports were looked for before the transaction that made the new one.

**Fix.** That transaction refuses an import whose plan lacks another of its list, and depends on the tenant's other admissions. The route then plans again, and so answers with the other. Its key then stands for that, so a late repeat makes no new one.

**Cost.** None.

**Test.** `TestImportsOfOneListAtOnceAddEachCaptureOnce` and `TestAKeyThatWasAnsweredWithTheImportUnderWayMakesNoOtherLater` in `internal/faulttest`.
