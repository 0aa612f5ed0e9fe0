# 178. A trial restore takes the live cluster's ledger

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 503 from the live cluster until its restart, and then a crawl of the trial in its lists, without files.

**Cause.** A restore takes over the ledger's copy wherever that lies. Nothing checks that `--store` is as recent as that copy.

**Fix.** The ledger store names a baton that only its owner's store has. Coordinators check that before their first write. See [172](../172-a-copy-owns-nothing.md).

**Cost.** Two more listings when coordinators with a `--ledger-store` convene.

**Test.** `TestATrialRestoreOnACopyOfTheStoreLeavesTheLiveLedgerStoreAlone` in `internal/ledger/witness`.
