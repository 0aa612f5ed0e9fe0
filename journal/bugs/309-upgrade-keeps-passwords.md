# 309. An upgrade leaves passwords in the clear on each coordinator

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** all headers and webhooks' URLs in `ledger/kept`, in a cluster that began with format 2.

**Cause.** A database without checksums is set aside when it is replaced, and the wipe passed over it.

**Fix.** A wipe deletes what was set aside before it. Disks that an earlier release has wiped are wiped once more.

**Cost.** One more copy of the database after the upgrade.

**Test.** `TestAWipeRemovesTheDataThatWasSetAsideBeforeIt` in `internal/ledger/member`.
