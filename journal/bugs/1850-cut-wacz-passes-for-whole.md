# 1850. A WACZ of WACZs that is cut short passes for a whole one

Status: mended

**Found by** a test that cuts files at random places.

**Showed as** an import of half the pages, without a warning.

**Cause.** A ZIP's directory is looked for at its end. If the cut fell within about 64 KiB behind an inner WACZ, that one's directory was found, and taken for the file's.

**Fix.** The directory must name the member with which the file begins, at that place. Otherwise the import keeps what it finds, and warns `file_broken`.

**Cost.** Two small reads for each ZIP.

**Test.** `TestAFileThatIsCutShortLosesNoPageInSilence` in `internal/worker/importer`.
