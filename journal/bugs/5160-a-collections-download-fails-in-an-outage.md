# 5160. `collection download` fails in an outage

Status: mended

**Found by** an independent check of the changes in [410](../410-answers-wait-for-their-tenant.md), before their release.

**Showed as** the status 5 after any unconfirmed change of the tenant, although the API gave the download.

**Cause.** The command first reads the collection, and that read now waits for all of its tenant's changes.

**Fix.** The command goes on if that read's 503 has a result.

**Cost.** It begins about 8 s late in an outage.

**Test.** `TestACollectionIsDownloadedWhileAnotherChangeIsUnconfirmed` in `internal/cli`.
