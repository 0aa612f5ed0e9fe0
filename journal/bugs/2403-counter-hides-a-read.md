# 2403. A counter keeps a read that differs only in a digest from being sent

Status: mended

**Showed as:** If a page counts a view with a POST, and then reads with a POST that differs only in a digest, the read is not sent. The crawl warns `not_captured`.

**Found by** an independent check. Format 12 does the same. If the page made four such calls at once with the counter last, one crawl in six lost the reads.

**Cause.** Calls that differ only in words with a digit share one tripwire, and only the first of them gets it. The counter does not use its answer, so the others are refused too.

**Fix.** Only calls that differ in numbers alone share a tripwire. See [entry 278](../278-a-name-is-written-and-a-cursor-is-not.md).

**Test.** `TestReadsAreSentAndACounterIsNotAlthoughAllDifferOnlyInADigest` in `internal/renderer/browser`.
