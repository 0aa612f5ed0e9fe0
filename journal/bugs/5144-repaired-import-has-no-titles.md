# 5144. After a repair, an import's pages are no longer found by title

Status: mended

**Found by** an independent check of operating and repairs.

**Showed as** 0 of 9 pages being found by their titles, after the imports' lost indexes had been put back and `verify` had passed.

**Cause.** The table that stands in for a lost one was made without titles, since an imported record does not have them. The collection's merge copied those rows for good.

**Fix.** That table gets the titles from the pages, as the import did. Package `archive` lies below the parser, so the manifest brings that. Titles that an earlier format has lost in this way stay lost.

**Cost.** Making a lost index of an import again parses the start of each page.

**Test.** `TestAnImportWhoseIndexIsLostKeepsItsTitles` in `internal/faulttest`.
