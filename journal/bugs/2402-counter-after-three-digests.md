# 2402. A counter is sent after three reads that differ only in a digest

Status: partly mended
Still wrong: The counter is still sent if its digest, and that of one of the three reads, is computed, comes in the answer to a POST, or is only in a cached script of an inner frame or of a page with synchronous calls.

**Showed as:** If a page reads with three POSTs that differ only in a digest, a fourth POST with another digest is sent, even if it only counts a view.

**Found by** an independent check.

**Cause.** Three different words in one place make that place [a cursor's](../244-which-calls-are-batches.md), and further calls then go without their test.

**Partly new.** Format 12 sent the counter if the page made all four calls at once. It did not if the page made them in turn.

**Fix.** A word that the page has got by GET is no cursor, and calls that differ in a word share no tripwire. See [entry 278](../278-a-name-is-written-and-a-cursor-is-not.md). A place that has had only written words is no cursor's either: see [entry 341](../341-three-narrower-gaps.md), which also says what is left.

**Test.** `TestReadsAreSentAndACounterIsNotAlthoughAllDifferOnlyInADigest` in `internal/renderer/browser`. `TestACounterIsNotSentIfAllDigestsAreComputed` is expected to fail.
