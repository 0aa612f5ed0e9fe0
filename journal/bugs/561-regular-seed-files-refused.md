# 561. Regular files of seeds are refused as joined ones

Status: mended

**Found by** an independent check of ordinary use, against 059d430.

**Showed as** 422 for an export of Search Console, for a table with `N/A` in three rows or `report.pdf` in one, and for a list of URLs like `/title,nId,712`.

**Cause.** The fix for bug 513 took each such cell for the end of a URL, and `nId` for a table's label.

**Fix.** A row that has a cell for each heading is in doubt only if it ends as no cell would, and as the table's other rows do not. A name like `nId` before a number is no label. Taking any long number for an id let tables with postcodes pass for URLs.

**Cost.** One or two URLs that end like `,report.pdf`, pasted under a table with just as many named columns, are cut at their commas.

**Test.** `TestRegularFilesAreNotTakenForJoinedOnes` in `internal/crawl/seedfile`.
