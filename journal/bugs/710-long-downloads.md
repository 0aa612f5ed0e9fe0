# 710. Long downloads stop other crawls

Status: mended

**Found by** an independent check.

**Showed as** long downloads can stop other crawls at their host or address, within their tenant, and on a worker's disk.

**Cause.** `Gate.countTo` charges a host's last asker, overstays are cut only for other tenants, `chargeTenants` spares the crawl that passes the part, and a disk has two overdrafts.

**Fix.** An address counts each open request to the tenant that made it. A request that overstays is cut for any other crawl, and crawls that have overstayed keep to three quarters of an address, or they would take back what a cut frees. A tenant's long requests are cut down to its part at half the debt that would stop it, and so are those of the crawl that passes the part. Beyond two overdrafts, each tenant may borrow for one response what the file system has above 8 GiB.

**Cost.** A download may be begun again for its own tenant's sake, after 30 s. On a disk without that room, a third file of over 1 GiB still waits.

**Test.** `overstay_test.go` in `internal/gate`, `TestOneCrawlsDownloadsDoNotStopItsTenantsOtherCrawls` in `internal/share`, and `TestFurtherTenantsBorrowWhatTheFileSystemHasToSpare` in `internal/worker/bulkhead`. The case of a shared host in `TestContractOfLongDownloads` demanded that the tenant's other crawl waits, and now demands that it has its turn.
