# 943. No repeat brings back the start of a file whose cancelled import was deleted

Status: mended

**Found by** an independent check of the fixes for imports.

**Showed as** 11,104 of 120,000 captures gone, with no hint to keep the cancelled import, and every further repeat passing over the file.

**Cause.** Since 901 a repeat went on at an earlier import's cursor, did not count the file as known, and passed for having all of it.

**Fix.** A file notes which ranges its import has passed over (`ImportFile.passed`). A repeat indexes what no remaining import has, be that the start, a middle or the end. Such a file counts in `files.known`.

**Cost.** A new field in format 9. A repeat that needs only a file's start reads all of it.

**Test.** `TestImportsThatAreCancelledAndDeletedLeaveEachCaptureToOne` in `internal/worker/importer`, and `TestARepeatGoesOnWithinTheFileAtWhichAnImportWasCancelled` in `internal/faulttest`.
