# 710. Long downloads stop other crawls

Status: open
Still wrong: Long downloads can stop other crawls at their host or address, within their tenant, and on a worker's disk.

**Found by** an independent check.

**Showed as** long downloads can stop other crawls at their host or address, within their tenant, and on a worker's disk.

**Cause.** `Gate.countTo` charges a host's last asker, overstays are cut only for other tenants, `chargeTenants` spares the crawl that passes the part, and a disk has two overdrafts.

**Fix.** None has been tried. Count each claim to its tenant, cut for any crawl, trim that crawl to its booking, and lend unused disk.

**Cost.** None.

**Test.** None yet.
