# 2011. A sound file of many WACZs is called broken

Status: mended

**Found by** an independent check.

**Showed as** 430 of 750 captures from a `.tar.gz` of 150 WACZs, and none from an ordinary ZIP of the same WACZs. A ZIP in bzip2, and a tar with a gzipped WARC that has no records, were called broken too.

**Cause.** A ZIP has its directory at its end. Each step back in a compressed stream unpacked everything before it again, until a bound against bombs was reached.

**Fix.** One pass keeps the first and last bytes of each ZIP, which suffice to list it. One more pass reads the members, and all the ZIPs of a tar share that pass. The other two kinds of file are read now. For a ZIP in any other compression, the problem says to unzip it.

**Test.** `TestManyWACZsInOneCompressedFileAreUnpackedOnlyAFewTimes` and the two tests after it, in `internal/worker/importer`.
