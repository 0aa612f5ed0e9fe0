# 424. An imported file's parts are not joined

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** two captures of a PDF of 300,000 bytes: the first 100,000 with status 200, and the rest with 206. A download of the import still has both records.

**Cause.** An import indexes each response as it is. It does not note that a body is shorter than its head says, and a 206 is a capture like any other.

**Fix.** An import marks a body that is shorter than its head says, and a range that is not the whole file, as truncated, and warns `file_in_parts`. A link of 14 digits then prefers a whole capture. Parts are not joined: replay would have to prove by their validators that they are of one version. Earlier imports must be made again to get the mark.

**Test.** `TestAnImportWarnsOfAFileInPartsAndAWholeCaptureTakesItsPlace` in `internal/coordinator/public`.
