# 4307. A deleted tenant's pages stay in the replica after going back to a backup

Status: mended

**Found by** an independent check of operating.

**Showed as** the files of crawls that were newer than the backup staying in the replica for good, unnamed, after their tenant was deleted.

**Cause.** Filling the replica went through the catalog and the deletions. Nothing listed the replica's own folders.

**Fix.** The filling also lists the replica's folders. For each unknown crawl it logs a warning and leaves `unknown/ID/TENANT` in the store. Those of a deleted tenant are erased. The tenant comes from an empty object that now precedes each crawl's files in the replica, or else from a warcinfo record. If only an earlier format has copied a crawl, and its files are cold or none was sealed yet, nothing tells its tenant. The leader then only warns of it.

**Cost.** One more object in the replica for each crawl, and one listing of the replica's `warc/` in each epoch.

**Test.** `TestUnknownCrawlsStayInTheReplicaUntilTheirTenantIsDeleted` in `internal/coordinator/upkeep`.
