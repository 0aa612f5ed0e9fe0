# 4111. An outage lets a tenant pass its quota

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** 13 MB for a tenant with a `max_bytes` of 1 MB, after the store had been away for 30 s.

**Cause.** Only the leader enforced the limit, from committed bytes. Each crawl could gather 32 MiB that were not committed.

**Fix.** Each assignment, and the answer to each commit, gives the holder a share of its tenant's remaining room. While a commit is over 2 s late, a partition that has gathered its share stops fetching.
The room is divided among all crawls that the tenant may run, and at least 100. A share of the crawls that are running would be wrong for those that start during the outage.

**Cost.** A tenant with less than about 3 GiB of room fetches less during an outage, and on a store whose every commit takes over 2 s. On a sound store nothing changes.

**Test.** `TestAnOutageLetsNoTenantPassItsQuota` in `internal/faulttest`.
