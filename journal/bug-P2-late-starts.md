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

Checked independently, the relay passes no call on twice, admits only the cluster's nodes, and leaves a stale leader fenced by its epoch, as a direct call does.

**A split, within a minute of a lost lease.** Passing the inventory on had a flaw. After a restart it lists every host, and it went on doing so for as long as leases kept ending. The next gate then granted nothing until it had heard from every worker,
which took about 5 s if one was cut off. The inventory now says apart that any host may have a rest, and which are in use (`TestALostRestDoesNotMakeTheNextGateWaitForEveryLease`: 8 s became under 2).

**A worker whose connections are refused** kept a new crawl for over 10 s, until the leader barred it. A crawl that no site has answered yet now has its worker test its way to the web at the first failure,
and leaves if that fails, at most twice (`TestCrawlsStartInTimeBesideAWorkerWhoseConnectionsAreRefused`).

Its other crawls stayed for those 10 s too, which left a giant 77% of its share after six such faults in five minutes. The leader now moves them, and lends that worker nothing,
once a site has answered another worker 2.5 s after its failures began (`TestCrawlsLeaveAHolderThatReachesNoSiteOnlyWhileOthersDo` in `internal/share`).

The check of promises, in one storm of five minutes before that last change, then had starts of 1.69 s at p99, where two earlier ones had 4.75 s and 5.60 s. Two of its 360 took over 2 s, after all coordinators had returned on old disks.
Its worst giant still had only 76% of its share of the live slots, on a machine that was short of CPU.

**A giant was not repaid for its holder's faults.** When a holder reached no site, or not the store, its crawl's hosts rested or its slots lay unused. The planner took that for low demand, so the crawl gained no lag,
and lost the one that it had. Now a crawl that is hungry before such a fault, and again within 30 s, is owed its share for the time between (`internal/share/lapse.go`). The others still give up at most 2% of theirs,
and nothing changes without a fault. Those six faults left the giant 88% to 92%, and in fifty runs now left it 94.9% to 97.8% (`TestAGiantKeepsItsShareThoughItsHoldersReachNoSite`).
In some 200 further runs it had 94% or more, but once only 90.09%. That run's cause is not known, and the order of goroutines decides it, so the test keeps its mark as a known bug.
`TestACrawlIsRepaidForALapseOnlyIfItsHolderFailed` in `internal/share` fails without the fix. Repaying a giant that its borrowers cannot reach was tried too, and made no difference.

After the coordinators restart, every holder loads its crawls again. The new leader dropped the lag of any that was not loaded at its first plan, and counted nothing while its demand grew back.
It now begins such a lapse for every crawl that had a grant (`TestANewLeaderKeepsTheLagOfACrawlThatIsBeingLoaded`).

Checked independently, a giant could be overpaid. The planner balanced lags only up to five minutes of a crawl's share, and a lag is worth more than that once the share has shrunk, as after a change of weights.
The giant was then booked more than the others gave up, and a rival that was due 99 slots of 100 was booked none. No more than those five minutes now count at a time (`TestRepayingAGiantWhoseShareHasShrunkTakesNoMoreFromOthers`).
That bound was checked independently, by reading, for a share of zero, a negative lag and several crawls at the bound. At the highest threshold no crawl is now booked more than it is due, and no defect was found.
Its test fails with the bound undone. In 200,000 random sets of shares and lags, the crawls together were never booked more than they were due, nor less than their shares.
In 200 runs of the test with six faults, the giant had 94% to 98% in all but one. In that one it had 90.1%, against a bar of 90%, and the other giants had less too. The cause of that was not traced.

**An attempt that was undone: a known `Crawl-delay` across a restart.** Each convening begins that rest anew, as the list below says. In the attempt, a lease that the store had yet to witness got no host that was known to have a `Crawl-delay` of over 1.5 s.
A new gate that found a note of the delay therefore assumed a rest of only 1.5 s. It assumed any other delay in full, and wrote the end of that into the note as a hold.
A crawl with a delay of a minute then went on while the coordinators restarted every 50 s, unless they also lost a lease or restored themselves.

Checked independently, it brought four new bugs:

| case | with the attempt | without it |
|---|---|---|
| The delay is taken back by a crawl that ignores robots.txt, a new lease asks the host, and the coordinators return on disks that lack both (`TestACrawlDelayHoldsAfterARequestThatOldDisksLack` in `internal/gate`) | A crawl that obeys the delay gave a rest of 1.5 s | 60 s |
| The disks lack a lease of a leader of an earlier release, which kept no lease from such hosts. It was simulated by taking that wait out | A rest of 9.7 s, where 30 s were due | The delay is assumed in full |
| The workers restart while the store witnesses nothing, and a crawl's host has a `Crawl-delay` of 5 s (`TestACrawlDelayIsNoReasonToWaitForTheStore` in `internal/faulttest`) | No request in a minute | 12 requests in that minute |
| A second gate takes the hold for a `Retry-After`, so it outlasts an order to ignore robots.txt (`TestACrawlThatIgnoresRobotsWaitsForNoCrawlDelayOfAnEarlierGate` in `internal/gate`) | A wait of 60 s | At most 1.5 s |

A `Crawl-delay` counts for at most a minute, so the old bug needs the coordinators to convene more often than that, and it harms no site. Short rests are worse, and the wait for the store is the attempt's very premise.
So it was undone. The three tests stay, for whoever tries again.

**Still open**, each with a test in `internal/faulttest` that is expected to fail:

- A worker whose packets vanish sees no failure for 10 s, and a new crawl there starts after about 20 s (`TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite`). Probing sooner would cost sites a connection whenever another is slow.
- If a worker is lost or frozen while the coordinators restart, no host is granted until its lease has ended, and a start takes about 4.3 s (`TestCrawlsStartInTimeWhenAWorkerIsLostWhileCoordinatorsRestart`).
  Old disks can lack the last of the gate's inventory without a sign, so that worker may have any host. The store could witness the inventory, but then no crawl would start while the store is away.
  A restore from the store first waits 3 s more, for leases that it never saw. In two storms of the recorded check, seeds 8001 and 8101, these two waits lay behind the five slowest starts of each.
  In 8101, by a rough count, two thirds of the idle time of live slots followed its two restores.
- Tokens jump whenever the coordinators convene, so every crawl is loaded again, although its holder lives. With a slow store the giants then stood still for 5 to 13 s (seed 8002). No test shows that by itself.
- Each convening begins anew the rest that a host's `Crawl-delay` asks for, so a crawl there gets nothing while they come more often than that (`TestACrawlDelayRunsOutThoughTheCoordinatorsKeepConvening` in `internal/gate`).
  A lease that old disks lack may have asked the host just before. Keeping such leases from those hosts would not be enough, since a restore, or a lease that ends unheard, begins the rest anew too.
  The store would have to witness, for each host, a time before which no gate gives it out. That has not been built.
- A crawl whose holder is lost can go to a worker that is cut from the store. That worker keeps trying to load it until it is barred, so the crawl resumes after about 13.5 s (`TestAnOrphanResumesInTimeThoughItsNextHolderIsCutFromTheStore`).
  In seed 8003 a giant stood still for 18 s, and the store failed everybody for 5 s of those, which excuses a worker from the bar. A worker could hand a crawl back when its first load fails, but it cannot tell a cut from an outage.
  In an outage all crawls that are being loaded would then go round the workers, with a write to the ledger for each move, and the token, which bounds the moves of a new crawl, bounds nothing for an old one.
  The leader would have to order the move, once another worker has read from the store since, and a holder would have to obey before it has loaded. Neither has been built.
- Convening takes about a dozen calls to the store in a row, so with 500 ms for each a start takes 6 s (`TestCrawlsStartInTimeWhileCoordinatorsConveneWithASlowStore`).
- A giant with ten twelfths of the slots gets 86% to 91% through those six faults, since 2% of the others' shares is too little to repay it (`TestAGiantWithMostOfTheSlotsKeepsItsShareThoughItsHoldersReachNoSite`).
  A crawl whose demand is met can never be repaid, since it has no use for more. In the check's storms those had 75% to 92%, and only shorter outages can help them.
  `lab run outages` shows shares among faults too, at 83%.

**Cost.** About thirty small writes for each lease that ends. A slow leader gets up to two empty calls a second from each worker. Nodes have one more service, `LeaderRelay`. A new crawl whose seed is dead can cost some other site one probe.
