# 110. A curator publishes and deletes

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** runs that were published or pruned after a curator had resumed or retimed a schedule, or cancelled a suspended crawl.

**Cause.** Only changes of a crawl's settings counted as publishing, and that was checked before the transaction.

**Fix.** Resuming and cancelling count too, as does any change of such a schedule but a pause. `Ledger.Require` checks each of these terms again in the change's transaction.

**Cost.** A curator can stop such a crawl, but not resume it.

**Test.** `TestACuratorNeitherPublishesNorPrunesByWhatAnAdminHasStopped` in `internal/coordinator/server`.
