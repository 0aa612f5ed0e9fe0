# 2375. A domain with very many subdomains makes a crawl's other domains wait

Status: mended

**Found** by an independent check. A list had 60,000 subdomains of one domain, each at an address of its own, and 3,000 other domains. For 40 s of a run of 90 s, the other domains got two pages in all. Format 12 gave them about 300 pages in every 10 s. After 90 s the other domains had 3,578 pages, against 2,730 in format 12, so only the order has changed. With 100,000 subdomains at one address, the other domains were done no later than in format 12.

**Cause.** The window goes round the ring of hosts' ids, and [an id begins with its domain's bucket](../236-buckets-in-keys.md). A host still waits for at most one lap, and no page is lost.

**Fix.** Each time round the ring, the sweep brings in only a quota of one bucket's hosts, and goes on from there the next time ([entry 267](../267-a-crowded-bucket-takes-turns.md)).

**Cost.** A crowded bucket takes several passes over the hosts tree. The one domain in a thousand that shares such a bucket still waits among the subdomains.

**Test.** `TestADomainWithManySubdomainsLeavesRoomForOtherDomains` in `internal/partition/frontier`.
