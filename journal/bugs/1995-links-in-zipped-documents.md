# 1995. Links in EPUB and Office files are not followed

Status: mended

**Showed as** this. A page that only such a file links to is not found, and nothing warns.

**Found by** an independent check.

**Cause.** These formats are ZIP files, which `web/links` does not open.

**Fix.** [Such files are searched as they pass by](../201-links-in-office-files.md), within a bound on what they unpack to.

**Test.** `TestTheLinksOfBooksAndOfficeFilesAreFound` and the others in `office_test.go` of `internal/web/links`.
