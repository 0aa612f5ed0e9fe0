# 5161. A table that begins again removes a site in silence

Status: mended

**Found by** an independent check of the changes in [410](../410-answers-wait-for-their-tenant.md), before their release.

**Showed as** 200 with `removed: 0` for a table that had removed a colleague's new site.

**Cause.** After a bootstrap the import carried out a second plan, and answered with its first.

**Fix.** The second plan is carried out only if the first has all of its changes. Otherwise the call gets 503.

**Cost.** None.

**Test.** `TestATableThatBeginsAgainRemovesNoSiteThatWasAddedMeanwhile` in `internal/coordinator/server`.
