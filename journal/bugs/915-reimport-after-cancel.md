# 915. An import after a cancel doubles captures

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** 9 of 30 URLs twice.

**Cause.** `followEarlier` takes a cancelled import for ended while its last commits are not yet witnessed, so the new one does not learn of their files.

**Fix.** A new import names every cancelled one of its list, whatever its counts say so far. A coordinator tells no worker where such an import lies until its last commits are witnessed, so the new one waits. For as long, a retry of a cancelled crawl gets 503, since it would lack the last failures.

**Cost.** Cancelled imports without a file count among the 4,000 that one list may have in a collection.

**Test.** `TestAListThatIsImportedAgainBeforeACancelIsWitnessedAddsEachCaptureOnce` in `internal/faulttest`.
