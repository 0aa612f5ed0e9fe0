# 3065. An audit row names another crawl than the one that was made

Status: mended

**Found by** an independent check, before the audit trail was released.

**Shows as** a wrong `subject`. A tenant at its `max_running` has a scheduled run, and someone starts a crawl or an import. The row of that call then names the run, and nothing in the trail says who made the new crawl. The row of a crawl's move or deletion names a collection, and for a move that is the one which the crawl has left.

**Cause.** The subject was the first thing that the transaction wrote. Admission first sends the run back to the queue, and a move first touches the old collection.

**Fix.** The subject is the written thing that the path names. For a call that makes something it is the last thing written.

**Test.** `TestARowNamesWhatItsCallIsAboutAndNotWhatElseHasChanged` in `internal/coordinator/server`, and the script `accounts` in `lab/promises`.
