# 742. Large settings fill coordinators

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** a coordinator of 2.5 GiB after 270 crawls, each with 1,000 seeds of 1 KB. With 38,000 short seeds each, 400 crawls took it to 174 MiB.

**Cause.** Up to 1,000 seeds stayed in the ledger whatever their size. A tenant's 256 MiB there counted one copy of each spec. But a coordinator has one in its mirror, one in etcd's mapped file, one in raft's log, and more while it makes a snapshot. The heap was also allowed to grow to four times whatever was live.

**Fix.** The heap grows by what the collector must scan, and a snapshot is read back as a stream. That left 1.1 GiB. Now what a crawl keeps in the ledger is charged five times, beyond a crawl's first KiB. The tenant is then refused after about 50 such crawls. In one run, which took 55, the coordinator grew from 68 to 415 MiB, and [167](167-busy-tenant-slows-others.md) keeps that cost open. See [289](../289-what-one-tenant-takes.md).

**Cost.** A tenant can keep about 50 MiB of large settings where it could keep 256.

**Test.** `TestTenantCannotFillTheLedgerWithSuspendedCrawls` in `internal/ledger`.
