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

[With 300 workers](../lab/reports/first-results.md#what-the-later-fixes-cost), in three pairs of runs that include other fixes, start p50 went from 9 to 11 ms to 11 to 14, and p99 from 147 to 200 ms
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
Each step needed a live loan or lease. [A seeded run](../lab/reports/02-second-check.md) showed a holder asking a host again 2.66 s after its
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
