# 11. One gate on the leader keeps all crawls polite together

All crawls together may load a host no more than the boldest would alone, on whatever workers they run. The *gate*, on the leader, sees them all. It gives a host that only one
crawl wants to that crawl as an *exclusive grant*, and gives out a host that several want turn by turn, as *tickets*. This file covers that design and how it holds through faults.
[Another](12-turns-at-a-shared-host.md) covers whose turn it is, and [a later one](29-hosts-that-many-sites-embed.md) hosts that many sites embed. The tests named here are those of f72ae09, where an exclusive grant was called a loan or a charter.

## The problem
Somebody has to see all crawls, and that somebody must not be asked before each of 50,000 fetches a second.

On each worker, a crawl has a *table* of its hosts, and one *agent* talks to the gate for all tables.
The figures below come from real tables, agents and gates on simulated time (`internal/gate/sim_test.go`), not
from real processes. A message takes between a quarter and all of the stated transit time. Sites answer in 20 ms.
Each alternative is a one-line change, given with it. Repeat with

    go test ./internal/gate -run 'Lent|Fifty|Nobody' -v -bench .

## Options: ask for every turn, or grant the whole host

One crawl, 4 connections, 100 ms delay, one minute (`TestExclusiveHostCostsNoCalls`):

| | calls to the gate |
|---|---|
| a ticket for every turn (make `soleUser` return nil) | 4,078 |
| **the host is granted whole while nobody else wants it** | 1 |

The price is a second mode and a recall, and one weakness that cannot be removed: a live worker that is cut off
from the leader keeps its hosts, and another crawl waits for them until it is heard or its lease ends.

A turn at such a host costs 1.1 µs in a table of 50,000 hosts. A claim takes 326 bytes at the worker and 478 at
the leader, so a million claims are about half a gigabyte there. A turn at a shared host costs 3.9 µs with 50 crawls
and 7.9 µs with 10,000 (table, agent and gate together, without encoding or network).

## Options: when to give a ticket

Fifty crawls, one connection. The figure is how busy the host is, against one crawl that had it alone.

| ticket given | 100 ms delay, 1 ms transit | 100 ms, 10 ms | 1 s, 10 ms |
|---|---|---|---|
| when the rest is over (`lead = 0`) | 98.0% | 82.8% | 96.9% |
| **50 ms before** | 98.6% | 90.4% | 100% |

I expected those 50 ms to hide the network altogether. It hides only the doorbell and the call. Nodes share no clock,
so "this request ended 2 ms ago" and "begin in 40 ms" are each stretched by their own transit, and every rest at a
shared host is one round trip too long. That is the side to err on, and it stays.

With no delay there is no rest to hide in, so a turn makes several requests:

| turn | busy, 1 ms transit | busy, 10 ms | calls a request |
|---|---|---|---|
| one request (`length = 0` in `entry.begin`) | 90.0% | 47.3% | 1.8 |
| **100 ms** | 97.5% | 80.1% | 0.39 |
| 1 s (`length = 10 * quantum`) | 100% | 97.0% | 0.06 |

Long turns are cheaper, but a newcomer waits for one to end, and with fifty crawls a minute is too short for the
weights to show: the lightest crawls got 269% of their due, against 99%. Inside a data centre 100 ms is enough.

## Turns that are not taken

A ticket cannot be taken back on a timeout once it may have reached a worker, since its request may be open. So the
gate only *offers* a ticket and rings; the offer becomes a ticket in the reply to the agent's call, and lapses if no
call comes. A table returns a ticket that its crawl does not pick up.

Charging a crawl for the time that it wasted is not enough: a crawl of weight 1,000 that gets no slot can afford to
waste nearly all of it. It must also stay away for a while. The speed of a crawl of weight 1 beside such a rival:

| the rival | speed |
|---|---|
| has a delay of an hour | 99.0% |
| takes no turns | 100% |
| is on a worker that has gone silent | 98.9% |
| gets no slot, and is only charged (`penalty = 0`) | 0.1% |
| gets no slot, and stays away as long as it wasted | 49.4% |
| **gets no slot, and stays away four times as long** | 79.5% |

Giving up on a slot sooner would raise the last figure, but a crawl whose share is a small fraction of a slot would
then never get its turn.

## Through crashes

### What a new gate cannot know
The gate keeps no grant in the ledger; a new leader relearns them from the workers. That leaves three kinds of rest
that might be forgotten:

| whose rest | kept by |
|---|---|
| a crawl that was suspended, moved or finished | its old worker's agent, which reports it until it is over |
| a lease that has ended | nobody. The gate assumes a request to *every* host at the moment of the last such end |
| a site's `Retry-After` or `Crawl-delay` | a note in the ledger |

Assuming such a request at every leader change would be simpler, but would delay each start by a rest although nothing
was lost. So the gate is told when a lease last ended, and a clean change costs a new crawl nothing
(`TestCleanLeaderChangeCostsANewCrawlNoRest`). The assumed rest is cut to a minute for a crawl under its first holder,
or a crawl with a delay of an hour might wait an hour for a host that nobody has touched. That is a known gap: it can
follow a lost request by *another* crawl after a minute, even if both asked for longer.

### Four breaches that a simulation found
`internal/gate/faults_test.go` runs real tables, agents and gates on simulated time: ten crawls of mixed politeness on
six hosts and four workers, and fourteen faults in a minute. Workers die or go on alone until their lease ends, leaders
die or linger, workers are cut off, and crawls move while their old holder still runs. Up to 5% of messages are lost,
and as many are handled late. Every worker's clock has its own offset. An audit that shares no code with the gate reads
the sites' log. It allows a second for a crawl's departure to take effect, and two for a site's wish to reach everyone;
a wish that was made during a fault is not judged.

The first version looked right to me and broke politeness in 21 of 300 storms. There were four causes, the last
seen only over 1,500 storms. Each was mended in the gate; the audit's limits were not changed.

1. **Rests were forgotten too early.** With a bold crawl present, a timid crawl's rest is short, and I dropped it when
   it was over. When the bold crawl left, the longer delay applied again, but the request was gone from the list. A rest
   is now kept for the delay of the crawl that made it, and the oldest are folded into one to bound the list.
2. **A slightly longer `Retry-After` missed the ledger.** To ignore repeated reports I ignored extensions under 50 ms.
   After a leader change a request came 4 ms early. The margin is now
   added to the hold instead.
3. **A silent worker kept the others bold** (5 of 1,500). The boldest crawl made its last request and could not say so,
   and the gate went on granting under its limits. Holding its connection is safe; believing that it still wants the host
   is not. Where limits differ, the gate now asks such a worker to call, and stops counting its limits after 250 ms.
4. **A table that had made a request skipped the assumed rest** (1 of 1,500). I had reasoned that it was the crawl's only
   holder. Two workers and the leader died together, and the crawl's next request came 3.7 s after one of its own and
   2.3 s after another, with two connections and a delay of 4 s.

After these: **8,000 storms, 4.1 million requests, no breach**; every crawl finished, and gate and agents ended empty.

    FAIRSHARE_GATE_SEEDS=8000 go test ./internal/gate -run PolitenessHolds -v   # about five minutes

### Would the audit notice?
`TestAuditCatchesPlantedBugs` breaks the protocol in nine ways, and each must show in the log.

| bug | first seed that shows it |
|---|---|
| rests are not reported; open turns do not carry over; a loan ignores earlier rests; loans are not capped | 0 |
| a new gate does not relearn; `Crawl-delay` stays with its crawl | 1 |
| `Retry-After` stays with its crawl | 3 |
| a new gate ignores lost leases | 21 |
| a new gate ignores the ledger's notes | 50 |

The last two need a double fault at the right moment, so a single run on real processes would probably miss them.

### What was left then
- A new gate grants nothing while one live lease is unheard. Hosts on loan go on. Ending that lease is the only safe
  way forward, and the leader does so after 5 s ([the seeded fault tests](22-how-we-test.md#seeded-faults-on-whole-clusters)). (Since then, [only hosts
  that were in use wait](#a-later-fix-a-new-gate-grants-at-once-the-hosts-that-nobody-was-using).)
- A `Retry-After` reaches other crawls only through the gate. If its worker dies or is cut off first, they do not hear it.
  Nor does the crawl itself, if a borrower saw it and its loan ended before it could say so. (Since then, [whoever sees one tells the
  gate](#a-later-fix-whoever-sees-a-retry-after-tells-the-gate), lease or no lease.)
- The storms do not change a crawl's politeness or the operator's settings while they run. Those have single tests only.

## A later fix: a new gate grants at once the hosts that nobody was using
Promise 4 was missed through larger faults: start p99 was 4.7 and 4.9 s in `bad-week`. To see which fault costs what,
`starts-in-faults` submits ten crawls a second, each for a site of its own, through one fault after another.

    go run ./lab/cmd/lab run starts-in-faults --out run

The slowest start in seconds, and in brackets how many took over 2 s, of the 100 crawls around each fault. One run each, on a busy machine.

| fault | before (da60950) | with the inventory alone | with all, two runs |
|---|---|---|---|
| the leader, or half the workers, restart | 0.6 | 0.5 | 0.5; 0.5 |
| a rack is killed | 0.5 | 0.3 | 0.8; 0.4 |
| a rack freezes | 3.1 (1) | 3.0 (1) | 2.9 (1); 0.5 |
| the leader is killed | 1.2 | 0.6 | 1.0; 0.7 |
| a rack and the leader are killed together | **5.1 (31)** | 2.5 (3) | 5.0 (1); 4.9 (1) |
| the leader a second after the rack | **5.0 (30)** | 0.9 | 0.8; 1.5 |
| the leader freezes | 3.1 (10) | 3.1 (11) | 3.1 (6); 3.2 (14) |
| a rack and the leader freeze | **4.8 (30)** | 3.1 (11) | 3.1 (13); 3.2 (17) |

There were three causes.

1. **A new gate granted nothing until every lease had reported or ended.** A dead worker's lease ends an election and 4 s after the
   leader's death. Every crawl of those 5 s started at the same moment, on whatever worker.
2. **A newcomer on a dead worker** is moved after a second of silence, but a new leader counted that from the end of the leases' grace: 2 s after the election.
3. **A POST to a silent coordinator** waits for the client to give up. The lab's client does after 3 s; ours did after 15.

A fourth guess was that the first request waits for the store. A new partition does no I/O, and these runs had no stall of the store, so they do not test it.

### Options
The wait cannot simply be dropped: the planted bug "a new gate does not wait to relearn" breaches politeness. An unheard worker may have an exclusive grant for any
host, and a deposed gate may still be giving it more. Only the last of these options was built.

| option | why not |
|---|---|
| End dead leases sooner under a new leader | A lease must stand for 3 s, so the first crawls would still be late. And the grace is what [prevents mass evictions](07-leases.md) |
| Infer a worker's hosts from its crawls' scopes | Embeds and a seed's redirect reach any host |
| Workers list their hosts in their renewals | The list is half a second old, unless each new host waits for a renewal |
| **The gate lists a host in the ledger before it first gives it out** | Chosen. It costs a write on the way to each start |

### The inventory, and its price
`internal/gate/inventory.go`. A write is fenced by the epoch, and a new leader reads after its own epoch is written. So a host that the inventory lacks was not in use, and a
deposed gate can no longer give it out. The old gate had no memory of such a host, and would have granted it at once; so does the new one.

- It holds four bytes for a host, and not who has it. Hosts that are in use wait as before, whoever uses them.
- Additions are batched, at most 100 writes a second. A write is a fresh list if the last such is 5 s old. At first that was 30 s, and a crawl in `bad-week` waited 4.5 s
  for a host whose last request was 25 s old.
- A gate passes on what it inherited until it has heard every lease.
- **In doubt, every host counts as listed**, which is the old behaviour: beyond 100,000 hosts; if the term just before wrote nothing, as an older release would not; and if this
  coordinator has seen no leader at work, as after a restore. Older releases ignore the keys, so the format stays.

The price, in `lab run start`, five pairs of runs side by side:

| | start p50, ms | start p99, ms | pages per CPU-second |
|---|---|---|---|
| before | 11 to 16 | 230 to 249 | 583 to 628 |
| after | 19 to 25 | 233 to 280 | 595 to 629 |
| after, with writes 2 ms apart instead of 10 (two runs; not kept) | 17, 21 | 236, 240 | 621, 580 |

[With 300 workers](runs/first-results.md#what-the-later-fixes-cost), in three pairs of runs that include other fixes, start p50 went from 9 to 11 ms to 11 to 14, and p99 from 147 to 200 ms
to 178 to 212. With 1,000 the difference was less than that between runs. The price has not been measured on separate VMs, where a write takes longer.

**Politeness** held in 3,000 simulated storms with inventories, and in 3,000 runs in which timid crawls come to a new host just as leaders change: 1.8 million requests.
Four planted bugs each show by the second seed: granting before the write, an unfenced write, not passing on what was inherited, and believing an older term's list.
The last did not show at all until the simulation had gates of an older release.

    FAIRSHARE_GATE_SEEDS=3000 go test ./internal/gate -run 'WhileGates|BugsOfInventories' -v

### The other two causes
A newcomer is now moved once its worker has been silent for a second, and the leader has been able to write for half of one. Leases keep their whole grace.
`TestCrawlsStartInTimeWhenAWorkerIsLostWithTheLeader` fails in 50 of 50 seeds without the inventory, and in 3 without this.

`internal/client` sends a new crawl to the next coordinator as well after 500 ms, under the same `Idempotency-Key`. The lab's client is the measure, and was not changed.

### The result, and what stays
`bad-week` had a start p99 of **0.95 s** with lists of up to 30 s, and **0.66 s** as it is now, when its slowest start took 0.97 s.

- **`starts-in-faults` itself still has a p99 of 3.1 s**, as runs on separate VMs had when a coordinator lost power. In the last run, 31 of the 32 late starts were POSTs to a frozen
  coordinator. The cluster never sees those, so only a client or a load balancer can mend it.
- The single late starts in the table's last column were submitted some 30 ms before their worker was hit. They began when its lease ended, as they must if it had the exclusive grant:
  nobody can tell whether it has a request open.
- A crawl for a host that was in use waits for the dead workers' leases, up to 5 s.
- If the leader dies just as it is about to move a newcomer, the two waits add up: 2.1 s, twice in the first of those runs of `bad-week`.
- After any lease has ended unheard, each new grant still waits one rest of its crawl's own from that moment, up to a minute.

## A later fix: whoever sees a Retry-After tells the gate
A `Retry-After` had one way to travel: in the end of its visit to the crawl's holder, and in the holder's report to the gate.
Each step needed a live loan or lease. A seeded run (`git show a22cef2:lab/reports/02-second-check.md`) showed a holder asking a host again 2.66 s after its
cut-off borrower had been told to wait 3 s. That was rare only because the sites there ask for 3 s, of which the judge allows 2. With
sites that ask for 20 s, and a fault aimed at the worker that is told so, 22 of 40 runs broke the wish.

    FAIRSHARE_SEEDS=40 go test ./internal/faulttest -run RetryAfter
    FAIRSHARE_PLANT=1 go test ./internal/faulttest -run 'Planted/Retry-After' -v -timeout 1h

### What no system can do
A worker that dies as it reads the header tells nobody, and one that is cut off from everybody tells nobody until that ends.
To the others this looks the same as a fault in which no site said anything. Only pessimism covers it: leave every host that a
lost worker was using alone for ten minutes, the longest wish that we grant. Recovery would then take ten minutes instead of
four seconds, after every crash. We do not do that.

### Options
Only the last was built.
- **The borrower's own gate agent reports it.** It needs a live lease and a way to the leader, and those are what is missing.
- **It rides on renewals or commits.** Any coordinator takes those. But sites would then decide how large, and how prone to
  conflict, the writes are that keep a lease alive.
- **Any coordinator writes it to the ledger, where the leader reads it.** The note is a time on the writer's clock, so every
  `Retry-After` would be off by the skew between two coordinators. And the ledger takes no write without a leader anyway.
- **A call of its own, `Hold`, which any coordinator passes on to the leader.** It names no lease, and carries durations. The gate
  obeys at once, and answers when its note is in the ledger. Until then the worker repeats it, four times a second and at each
  coordinator in turn, under whatever lease it has by then, or none. A worker that drains waits for the answer.

The old way stays. It needs no leader, and is the faster for the crawl's own requests.

That left those who cannot *hear*. A borrower that was cut off could begin requests for the 2.5 s of its loan, although
another had been told to wait. It now begins none once its last answered exchange is 1.5 s old; those that are open may still finish.

| the worker that is given the `Retry-After` | runs of 10 that broke it, without `Hold` | with it, of 40 |
|---|---|---|
| cannot reach other workers, nor they each other | 3 | 0 |
| reaches only the coordinators that do not lead | 5 | 0 |
| is cut off until its lease has ended; judged from 2 s after it is back | 6 | 0 |
| dies 10 ms later, and the leader 200 ms after that | 8 | 0 |

With `Hold` but without the 1.5 s, the first case failed in 1 run of 40. The test that found the defect, and its judge, are as strict as they were.

### What is promised
Two seconds after a response with `Retry-After` has been read to its end, no crawl begins a request to that host until the time
is over, whoever dies or loses a lease afterwards. The two seconds count from when the worker that read it can get a message to
the leader, through any coordinator. The exceptions:
- That worker dies first, or it and the leader both die within the 100 ms or so in which the note is written. The site must then say it again.
- A holder that has the host on loan, and hears neither from the leader nor from that worker, goes on until it does or its lease
  is ended, which takes about 8 s. So does any holder while a new gate still waits to hear from every worker.

## A mistake that doubled the calls
At first a table reported how many tickets it could use without counting the connections that it had open. Each ticket
then made it ask for the next at once: 4.0 calls a request. Counting them gives 2.0, one to collect the ticket and one
to report the end.

## Bugs that were found later

### H7: a crawl stood still after a delay was changed

**How it showed.** Four ways were known, and each stopped a crawl for hours or for good while its status blamed politeness.
The gate's seeded storms had never changed a delay or a host's setting. They do now, and fail if a host lies idle while a crawl has pages there. That found a fifth.

| what was done | cause | fix | test in `internal/gate` |
|---|---|---|---|
| A delay was raised during another crawl's `Retry-After` | A forgotten entry kept its timer, came back to life, and ended the claim of the host's new entry | Forgetting an entry stops its timer | `TestAForgottenHostDoesNotComeBackToEndItsSuccessorsClaim` |
| The operator lifted a host's delay of an hour | The turn that was open was charged with that hour, and its tenant had to wait it out | The gate gives back the charge for a rest that is not taken | `TestARestThatIsLiftedIsNotPaidFor` |
| A site lowered its `Crawl-delay` | A reader of any delay renewed the longest, and a crawl never lowered its own | Each claim has its own value. The longest outlasts its last reader by ten minutes, unless that reader takes it back | `TestALongCrawlDelayIsForgottenThoughOthersReadAShortOne`, `TestACrawlCanTakeBackOnlyItsOwnCrawlDelay`, and the partition's `TestACrawlDelayFallsWhenRobotsTxtIsReadAgain` |
| A delay was lowered as the leader changed | The new gate saw no change, and left the old wait standing | A grant that still waits asks a new gate to confirm it | `TestADelayThatIsLoweredAsTheLeaderChangesIsNotWaitedOut` |
| A setting was lifted while a crawl had nothing to fetch at that host | Only busy claims were told, so the others stayed in memory for the old delay | All claims are told | `TestNoCrawlStallsWhenDelaysAndSettingsChangeAmongFaults` |

The first fix for the fourth row broke politeness in 3 storms of 1,000: a new gate confirmed a wait before it had heard of every rest.
It now says nothing of a grant while decisions about its host are put off. 4,000 storms then passed.

Checked independently, the tests of the first, second and fourth rows each failed when their fix was taken out, and a reading of the fixes found no new stall.

**Cost.** A new gate sends one order for each grant that waits or is capped. No stored format changed.

### P2: new crawls started late after a restart, and on workers that could not reach the leader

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

### P4: politeness was escaped by a final dot, and after a lost lease

**How it showed.** The operator allowed `site.test` one request in 5 s, and a crawl of `site.test.` made 172 in 21 s.
And if a worker was lost with the leader, another crawl could ask a host one minute after that worker's request, though both crawls had longer delays.

**Cause.** The gate counted hosts as they were spelt. A new gate assumed at most a minute's rest after requests that it knew nothing of.

**Fix.** The gate and `/v1/hosts` drop final dots. URLs and frontiers keep them, so a crawl can have two claims on one host, which share its connections and delay.
A setting that an earlier release stored with a dot applies to the host, unless that has one of its own, and is deleted with it.
When a crawl with a longer delay comes back to a host that was in use, the rest that it must assume now holds for the other crawls too.

**Tests.** `TestAFinalDotMakesNoOtherHost` and `TestALostRestOfOverAMinuteHoldsForOtherCrawlsToo` in `internal/gate`, and `TestHostsAreSpeltAsInURLs` in the server.

A `Retry-After` or a host's setting also used to reach a worker that was cut off from the leader 8 s late. [It now hears through another coordinator](#p2-new-crawls-started-late-after-a-restart-and-on-workers-that-could-not-reach-the-leader).

**A bold crawl that had stopped** while it waited for its turn, and whose worker could not tell the gate, kept the other crawls bold: 8 connections where each wanted 1.
Only claims with open turns were probed. Now one that waits is too, if the host's limits rest on it, and its limits stop counting within a second (`TestCrawlThatStopsUnheardWhileItWaitsEmboldensNobody`).

Checked independently, a lease was ended while one crawl wanted a host in three spellings (`TestALeaseMayEndWhileATimidCrawlWantsAHostInTwoSpellings`).

**Still open**, with tests that are expected to fail. A `Retry-After` is lost if its reader dies before it can send one message (`TestRetryAfterHoldsThoughItsReaderDiesBeforeItCanTellAnybody`).
Only ten minutes' rest at every host of a dead worker could prevent that. A worker that gets no CPU cannot hang up when its lease ends, so the rest after its request can be short
(`TestARestHoldsAfterARequestThatOutlastsItsLease`). Nothing bounds how long such a request lasts, and the next holder cannot see it.

**Cost.** A worker with such a waiting claim calls the gate about twice a second. No format changed.

### S2: deleted crawls stayed in the memory of workers and the leader for a day

**How it showed.** A tenant made and deleted crawls of 30,000 hosts with a delay of a day. At first memory grew without bound.
A bound for each tenant had since been added, but then all the tenant's crawls on that worker stood still for a day.

**Cause.** A rest is kept in case its crawl is resumed, and nothing told the gate or the worker that it never would be.
An address that the worker refused counted as a request, and earned a rest.

**Fix.**
- Once a minute, the gate asks the ledger about each crawl whose delay is over a minute. If it has ended, its rests go into a note in the ledger, at 13 bytes each, and its claims are let go within a minute, also if the worker has died.
  Notes hold up to 25,000 rests for a tenant and 500,000 in all. Beyond that the rests stay with their claims, as a suspended crawl's do.
- A claim that is released leaves no longer rest behind either. Lowering the delay just before the end used to leave the old one.
- A request that was never sent earns no rest.
- Long rests stop only those of the tenant's crawls that would make more of them.

**Tests.** `TestTheRestsOfACrawlThatHasEndedAreKeptOnlyForMinutes` and `TestLongRestsDoNotStopTheirTenantsOrdinaryCrawls` in `internal/gate`, and `TestARequestThatWasNeverSentEarnsNoRest` in `internal/partition`.

Checked independently, the first fix broke politeness. It cut those rests to a minute, so crawls with a delay of ten minutes that followed each other asked a host every two or three.
The notes mend that, also across leaders (`TestCrawlsThatFollowEachOtherRestAsOneWould` and `TestRestsThatFindNoRoomInNotesStayWithTheirClaims`).

**Cost.** Up to 7 MB in the ledger. Two messages between nodes, and the gate's notes, have a new field.

### gate 1: four ways to stall a crawl, a host or the gate

All were found by reading, and each was then shown by a test in `internal/gate`, except the last, whose test shows only the mended index.

| how it showed | cause | fix | test |
|---|---|---|---|
| A crawl never got another turn at a shared host | It was given a ticket while the host's address was being listed in the ledger, could not use it, and so stayed away. Only a further ticket could have told it that the address was counted | A crawl that is away comes back whether or not its address is counted | `TestATicketThatLapsesWhileTheAddressIsBeingListedStallsNobody` |
| After a panic in a partition, nobody could have its host for as long as the worker's lease lasted | The turn that it had taken was never ended | Closing a table ends its turns, with a rest | `TestClosingATableFreesAHostWhoseTurnWasNeverEnded` |
| A report with a negative count made the gate panic half way through a change | Counts were believed | They are at least zero | `TestAReportWithNegativeCountsHarmsNoOtherCrawl` |
| A crawl with a long delay leaves a table at each suspension, and each of its claims walked them all, under the gate's lock | Claims were found through their tables | A claim knows its crawl's other claims on that host | `TestAClaimMeetsOnlyItsCrawlsOtherClaimsOnTheSameHost` |

**Cost.** About 100 bytes for each claim at the leader.

#### A later fix: a closed table kept a cap that had been lifted
**How it showed.** In seeds 1709 and 2151 of 8,000, `TestNoCrawlStallsWhenDelaysAndSettingsChangeAmongFaults` found a closed table that a worker and the gate still kept, for an operator's delay of three hours that no longer applied. No crawl stalled.

**Cause.** A new gate puts off its orders to the holder of a grant until it has heard from every lease. It then sends them only to claims that may be using the host, and a table that had closed meanwhile was not among those.

**Fix.** A capped claim that gives up its grant while its order is put off gets an order at once. **Test:** `TestAClosedTableHearsThatAnEarlierGatesCapIsGone`. **Cost:** that one order.

Checked independently, that test and both seeds fail without the fix and pass with it. The extra order lends nothing, and is sent once. The storms of changes passed with 2,000 seeds, and those of politeness with 1,600.
