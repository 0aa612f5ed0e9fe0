# 5121. An import misses a file of its list, and says nothing

Status: partly mended
Still wrong: A server that ignores `page_size` can still hide a file. The import then warns.

**Found by** an independent check of the clients.

**Showed as** 11 of 12 files and the status 0, from a mock server that orders two files in either way at a page's end.

**Cause.** A second reading without news passed for proof that the list names a file twice.

**Fix.** Only a repeat within one page proves that. If files are missing, the list is read with two smaller values of `page_size`, which move the pages' ends. What is still missing gets the warning `file_unlisted`.

**Cost.** A list that does name a file on two pages is read twice more, and warns.

**Test.** `TestAnImportWarnsOfFilesThatItsListCountsAndDoesNotName` in `internal/faulttest`. `TestAFileThatATieAtAPagesEndHidesIsFoundOnShorterPages` in `internal/worker/importer`. `TestAnImportWarnsOfFilesThatItsListCountsAndDoesNotName` shows what is left, and is marked as a known bug.
