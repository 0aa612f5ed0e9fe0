# 301. The replica lacks files while it reports no lag

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 21 pages after the store lost a file, although the lag was 0: after 20 s of read errors, after going back to a backup, and for an import without captures.

**Cause.** A receipt meant only that a copy had been tried. A restored ledger still called the replica filled. Imports were followed only by their sealed files.

**Fix.** A receipt is written only when every object of its item has arrived and every list on the way was read. Otherwise the crawl stays owed, also when the patrol cannot mend the replica. Receipts now have a text, so the empty ones of format 8 are checked again, and they are deleted before their objects. Each epoch of the ledger fills the replica anew. Doing so only after a restore would miss a copy of all of `up`'s directory. The lag shows after 3 s, and outlasts a change of leader.

**Cost.** The upgrade reads the whole replica once. Each convening reads about one receipt for each ended crawl.

**Test.** `TestAReplicaWithoutLagHasEverythingWhicheverCallHasFailed` and `TestAnotherEpochFillsTheReplicaAgainAndBelievesNoEmptyReceipt` in `internal/coordinator/upkeep`.
