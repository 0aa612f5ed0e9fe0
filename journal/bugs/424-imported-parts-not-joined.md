# 424. An imported file's parts are not joined

Status: open
Still wrong: An imported file that another program fetched in parts, as wget does when it resumes, is served part by part and never whole. Nothing warns.

**Found by** an independent check of clients and connectors.

**Showed as** two captures of a PDF of 300,000 bytes: the first 100,000 with status 200, and the rest with 206. A download of the import still has both records.

**Cause.** An import indexes each response as it is. It does not note that a body is shorter than its head says, and a 206 is a capture like any other.

**Fix.** Not attempted. A capture's place in the index is one record, so replay would have to find the other parts, and prove by their validators that they are of one version.

**Test.** `TestAnImportedFileThatWasFetchedInTwoPartsIsServedWhole` in `internal/coordinator/public` is expected to fail.
