# 173. Millions of crawls meet two bounds

Status: partly mended
Still wrong: The operator's WASAPI search for a part of a file's name takes 20 s with 10 million crawls.

**Found by** reading, and a benchmark of the catalog before format 9, which was not run again.

**Showed as** a search of 20 s ([entry 85](../85-the-catalog-in-segments.md)). The first has never been reached.

**Cause.** Each kept run counts 128 bytes against its tenant's 256 MiB of the ledger. A part of a name can be anywhere, so all names are read.

**Fix.** [The marks of pruned runs retire](../169-marks-of-pruned-runs-retire.md) to the catalog. The search is as it was. A name with a whole id is found at once, and any other part would need an index of its own.

**Cost.** A run that is in a chain, or keeps only the originals of later revisits, still has its mark in the ledger.

**Test.** Those in `marks_test.go` of `internal/faulttest`, and `TestTheMarksOfRunsThatFormat11HasPrunedRetire` in `lab/e2e`. `TestTheReadsOfASearchForAPartOfAFilesNameDoNotGrowWithTheCrawls` in `internal/coordinator/upkeep` counts the search's reads, and is expected to fail.
