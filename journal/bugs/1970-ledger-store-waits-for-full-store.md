# 1970. The ledger store waits for a full main store

Status: mended

**Found by** an independent check.

**Showed as** a 503 for a download in `TestContractOfGateways/a_full_store`, once, on busy cores. The log had a first snapshot that timed out after 10 s. With a mock whose deletions take 4 s, changes were unconfirmed after every restart.

**Cause.** Each process uploaded the marker `ledger/apart` to the main store before it stored anything in the ledger store, until that had worked once. A full bucket refuses the marker, so the upload spent the bucket's reserve again every 2 s, and the ledger's copy waited for that. After a restart, no running crawl can be shown until the first snapshot is stored.

**Fix.** A process that has read the marker does not upload it.

**Cost.** None.

**Test.** `TestAfterARestartTheLedgerStoreDoesNotWaitForAFullMainStore` in `internal/store`.
