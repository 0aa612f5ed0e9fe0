# 330. Taking the ledger back loses pages that were saved long before

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a crawl that had been saved over two minutes and lost its pages when the ledger's last 17 s were given up, although its WARC file was whole.

**Cause.** Garbage was deleted as soon as the store had witnessed that nothing needed it, so no earlier state of the ledger was whole. The same held for the catalog's nodes, collections' tables, seed lists, webhooks' backlogs and the files that thinning replaces, once their grace was over.

**Fix.** A restore never has to go further back than the last snapshot. The witness now announces the revision that lies under one (`firm`), and all those kinds of garbage wait for that (`ledger.Probation`). The collector follows the heads only that far. A snapshot is due after five minutes at the latest. A crawl that a user has deleted still goes at once.

**Cost.** Garbage stays up to five minutes longer if the ledger is large, and such a ledger is copied more often.

**Test.** `TestTheLedgersLastSnapshotAlwaysFindsItsPages` in `internal/faulttest`, and `TestGarbageWaitsForASnapshotWhichIsNeverLongInComing` in `internal/ledger/witness`.
