# Politeness through crashes, and the breaches that a simulation found

## What a new gate cannot know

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

## The storms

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

## Would the audit notice?

`TestAuditCatchesPlantedBugs` breaks the protocol in nine ways, and each must show in the log.

| bug | first seed that shows it |
|---|---|
| rests are not reported; open turns do not carry over; a loan ignores earlier rests; loans are not capped | 0 |
| a new gate does not relearn; `Crawl-delay` stays with its crawl | 1 |
| `Retry-After` stays with its crawl | 3 |
| a new gate ignores lost leases | 21 |
| a new gate ignores the ledger's notes | 50 |

The last two need a double fault at the right moment, so a single run on real processes would probably miss them.

## What stays

- A new gate grants nothing while one live lease is unheard. Hosts on loan go on. Ending that lease is the only safe
  way forward, and the leader does so after 5 s ([seeded-fault-tests.md](seeded-fault-tests.md)). (Since then, [only hosts
  that were in use wait](starts-through-faults.md).)
- A `Retry-After` reaches other crawls only through the gate. If its worker dies or is cut off first, they do not hear it.
  Nor does the crawl itself, if a borrower saw it and its loan ended before it could say so. (Since then, [whoever sees one tells the
  gate](passing-on-a-retry-after.md), lease or no lease.)
- The storms do not change a crawl's politeness or the operator's settings while they run. Those have single tests only.
