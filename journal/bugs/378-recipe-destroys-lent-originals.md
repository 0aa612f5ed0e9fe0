# 378. The recipe for a damaged record destroys an import's originals

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a copy with none of ten pages' bodies. They lay in a deleted import, which was kept only for the damaged one and was erased with it. The refusal had not named its folder.

**Cause.** The search for folders followed bases, retries and needs, but not loans.

**Fix.** It follows those too.

**Cost.** None.

**Test.** `TestDeletingAnImportWithoutARecordNamesTheFolderOfItsDeletedOriginals` in `internal/faulttest`.
