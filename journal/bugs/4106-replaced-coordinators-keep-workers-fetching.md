# 4106. Replaced coordinators' workers go on fetching

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** two holders for each crawl after a restore, and a confirmed cancel that stopped only one. The old coordinators reached their workers, but neither the store nor their successors.

**Cause.** The coordinators' lease from the store ([171](../171-a-lease-from-the-store.md)) guarded only users' calls.

**Fix.** Once no coordinator of the group has such a lease, a renewal lets its worker begin no request. The worker keeps its lease and its unsaved pages, and open requests may end.
A coordinator that alone has lost the store asks the others for their leases, and so stops no worker.

Two other fixes were not built. Refused renewals would make workers take the outage for a restart of the coordinators, and cut their requests.
A worker cannot look in the store whether its epoch is closed, since it may be cut off too, and `ledger/` may be denied to it or lie in another store.

**Cost.** Crawls stand still from two minutes into an outage of the coordinators' store. They could show no progress by then anyway.

**Test.** `TestAReplacedSetStopsItsWorkersBeforeItsSuccessorsServe` and `TestWorkersFetchOnWhileAnyCoordinatorReachesTheStore` in `internal/ledger/backup`,
and `TestWorkersStandStillAndKeepTheirLeasesOnceNoCoordinatorHasReachedTheStoreForTwoMinutes` in `internal/faulttest`.
