# P2: new crawls started late after a restart, and on workers that could not reach the leader

**After a restart.** A crawl with a delay of 30 s, at a host that nobody had asked, started after 25 s. A restarted coordinator took every lease's mark for new,
and its gate assumed a request to every host at that moment.

- The gate now assumes that only for the hosts in the inventory that it inherited, and passes that inventory on for as long as the rest can last (`TestALostLeaseCostsARestOnlyAtHostsThatWereInUse`).
- The leader writes a mark's age into it whenever that has grown by a quarter, so no clocks need agree (`TestARestartedCoordinatorKnowsThatALeaseEndedLongAgo`). Older marks are empty, and count as new.
- Every convening also counted as the loss of a lease, since old disks can lack one. Now only a restore from the store does (`TestOnlyARestoreCountsAsTheLossOfALease`).
  Otherwise a rest of up to 1.5 s is assumed (`TestADoubtCostsANewCrawlItsRestButNotItsStart`).
- Checked independently, that broke politeness: old disks that are as new as the store lack the workers that joined while it was away, and a site had 10 s of a rest of 30 s.
  So a crawl with a delay of over 1.5 s now gets no host on a worker until the store has witnessed its lease (`TestARestHoldsWhenOldDisksLackTheLeaseThatMadeIt`). While the store is away, crawls are placed on workers that it has witnessed
  (`TestTimidCrawlsStartInTimeBesideWorkersThatJoinedWhileTheStoreIsAway`). If there is none, such a crawl waits for the store. The operator's delay for a host is assumed in full.

**Cut off from the leader.** A worker that reached only the other coordinators kept its lease and got new crawls, but no host for them. Starts took 5 to 10 s.
After 200 ms of silence a worker now probes the leader directly, and then through another coordinator. If only that works, its calls go that way, and it tries the direct one every 5 s.
`TestCrawlsStartInTimeOnWorkersThatReachOnlyTheOtherCoordinators` had starts of over 6 s, and now holds them to 2 s.

**Still open.** In a storm of faults, starts take about 5 s at p99, and the worst giant gets 81% to 85% of its share of the live slots. The slowest starts come while coordinators convene with a slow or failing store, when the cluster is split with the leader and some workers on the small side,
and on a worker that has just lost its way to the web (`TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite`, expected to fail). Such a worker also keeps its giants for 10 s.
That wait cannot fall below about 7 s without barring workers in a general outage, before the others have reported it. `lab run outages` shows the shares, at 83%.

**Cost.** About thirty small writes for each lease that ends. A slow leader gets up to two empty calls a second from each worker. Nodes have one more service, `LeaderRelay`.
