# 4107. Repeats are never confirmed, deny their change, or leave two rows

Status: mended

**Found by** independent checks of the ledger, of the known issues and of the clients.

**Showed as** a minute of 503s for five kinds of change on a slow store; 409 for the repeat of a `PATCH` that had been made; and two rows in the audit trail for one table.

**Cause.** A repeat that first stored its seeds again, or found its key outside a transaction, waited for all that the ledger had. A crawl's state was checked before the key. A table's first step wrote the row, and only its last noted the key.

**Fix.** A call that finds its key rests on that change alone, and looks for the key before its work. A table's row notes a key of its own. See [410](../410-answers-wait-for-their-tenant.md).

**Cost.** A keyed change of a crawl, a schedule or a collection keeps one more key for a day. The summary of a table that a repeat finishes counts the first try's sites as unchanged.

**Test.** `TestASlowStoreConfirmsEveryChangeOfABusyTenant`, `TestARepeatedChangeSucceedsAfterItsCrawlHasEnded` and `TestATableThatARepeatFinishesHasOneRowInTheAuditTrail` in `internal/coordinator/server`.
