# 945. An import of our own WASAPI list doubles the captures of a flawed file

Status: mended

**Found by** an independent check of the fixes for imports.

**Showed as** 100 captures from 50, after one unusable record.

**Cause.** Since 332 such a file is listed beside its sealed records, and the importer indexed both.

**Fix.** The list marks it `redundant`, unless the filter on names leaves the sealed files out. An import keeps such a file without indexing it, and lists it in turn. So a copy has the captures and the bytes of its source.

**Cost.** A field that WASAPI does not define. Uploads have no list, so whoever uploads both files of a backup gets both.

**Test.** `TestAnImportOfOurOwnListHasEachCaptureOnceAndKeepsAFlawedFile` in `internal/faulttest`.
