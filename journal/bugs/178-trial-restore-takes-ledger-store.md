# 178. A trial restore takes the live cluster's ledger

Status: open
Still wrong: A second cluster that is restored from a copy of the store, and given the first one's `--ledger-store`, stops the first and changes its ledger.

**Found by** an independent check of the operator's tools.

**Showed as** 503 from the live cluster until its restart, and then a crawl of the trial in its lists, without files.

**Cause.** A restore takes over the ledger's copy wherever that lies. Nothing checks that `--store` is as recent as that copy.

**Fix.** Not attempted. The ledger would have to name a recent mark, which a full store cannot take, although that is what `--ledger-store` is for.

**Test.** `TestATrialRestoreOnACopyOfTheStoreLeavesTheLiveLedgerStoreAlone` in `internal/ledger/witness` is expected to fail.
