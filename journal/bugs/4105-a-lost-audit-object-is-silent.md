# 4105. A lost object takes rows from the audit trail, in silence

Status: partly mended

**Found by** an independent check of the known issues and limits.

**Showed as** a tenant's trail with none of five confirmed changes and no `damaged`, after the objects under `audit/tenants/` had been removed. The other copies were still there.

**Cause.** The trail was whatever a listing showed.

**Fix.** Each batch links to its tenant's batch before it, and the ledger has the last link. See [411](../411-a-chain-for-the-audit-trail.md).

**What stays.** No link leads to a batch that an earlier format has stored. Such a batch is read if its listing shows it, as before.

**Cost.** One key in the ledger for each tenant. A page reads one more batch for each tenant on it.

**Test.** `TestNoRowIsMissedWhileOneCopyOfItIsLeft` and `TestRowsAreNeverLostInSilence` in `internal/coordinator/audit`. `TestTheLossOfABatchOfFormat14IsNoticed` shows what stays.
