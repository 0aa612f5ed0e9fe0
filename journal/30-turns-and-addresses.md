# 30. One fair queue at a host, and a bound for each address

This file continues [12](12-turns-at-a-shared-host.md) and [29](29-hosts-that-many-sites-embed.md). The code is `fair.go` and `address.go` in `internal/gate`.

## Whose turn it is
At f72ae09 four mechanisms chose the next crawl at a shared host: a tag for each crawl, a second account of arrears where delays differ, staggering of connections, and a notice to all users each second.
Even so, in 15 of 400 simulated mixes of delays a crawl had under 90% of its share.

### Ninety percent of what
If a crawl's share is its part of a host that never idles, 90% cannot be had. Take one connection, a light crawl that is always ready, and a heavy one that is ready every 1 + *e* turns.
The heavy one is owed 1 ÷ (1 + *e*) of the turns and the light one *e* ÷ (1 + *e*). Each cycle of the heavy crawl takes at least 1 + *e* turns if the light one gets none in it, and at least 2 if it gets one.
If it gets one in a part *p* of the cycles, both have the same part of their shares at *p* = *e*, and that part is (1 + *e*) ÷ (1 + 2*e* − *e*²). At *e* = 0.41 it is **85.4%**, and any other order leaves one of them less.

What can be promised is a crawl's part of *the turns that the host does have*, so that the idling costs all alike. That is also the best that the worst-off crawl can get.

### One queue
Each crawl now has one number, its *usage*: the host's time that it has had, divided by its share. The share is its weight, or less if its own delay keeps it from using that. The next turn goes to the lowest
usage, and the connection is kept idle if that crawl is still resting. Arrears, staggering and the notices are gone. Newcomers still go first, but at most two in a row while another crawl waits.

| the worst crawl of a mix, over 400 mixes | f72ae09 | now | with messages of up to 5 ms: f72ae09 | now |
|---|---|---|---|---|
| of the host's turns: mixes under 90%; the least | 0; 90.7% | 0; **94.8%** | 12; 78.5% | **0; 94.6%** |
| of a host that never idles: mixes under 90%; the least | 15; 79% | 15; 83% | 76; 68% | 63; 74% |
| all crawls together, in the median mix | 98.4% | 97.7% | 95.0% | 94.9% |

    go test ./internal/gate -run xxx -bench 'Mixes|Rush'
    lab run shared-host --seed 8113 --set duration=330s --set 'faults=[]'

On real processes, on a busy machine, the worst of about 55 crawls had 98.4%, 96.9%, 99.1% and 98.7% of its turns with seeds 8113, 2, 3 and 5. Measured against a host that never idles, the worst five minutes were 90.7%, 82.2%, 91.8% and 93.9%.
The 82% is a crawl with a delay of 34 s, which has nine requests in a window.

**The price.** Without staggering, the one mix that it was built for uses 96% of its host, and not 99%. Among many short crawls, a newcomer starts after 0.39 s at p99, and not 0.29.
Where passing a host on takes 56 ms and short crawls overload it, one that stays gets 58 to 62% of its share, where it got 67 to 71%.

**Wrong guesses.** We thought that shares would make it needless to forgive a long turn from before a crowd came. A crawl then had 72% in one mix, so that rule stayed, as did a little extra weight for the lightest crawls.
And the 400 mixes missed a fault that the first real run showed. Two crawls with long delays had the host to themselves for a moment, and were charged its rest of 23 s, which a bolder crawl then cut to 59 ms.
They made one request in five minutes. What a crawl can be ahead by is now bounded.

## Addresses
Politeness was by host name only, so 100 sites on one address got over 90 requests a second between them. A simulation gave these figures for the bound (`git show eb2ae6c:spikes/shared-hosts/RESULTS.md`):

| connections for one address | no bound | 1 | 8 | **from 8, with feedback** |
|---|---|---|---|---|
| 200 sites on a weak server: its latency | ×45 | ×1 | ×1 | ×1.2 |
| a platform with 4% of all sites: stretch at p99 | 1.00 | 680 | 12 | 1.05 |

So an address has the same kind of width as a host. Four further choices followed.

**The first turn at a host only looks up its address.** Learning it from the first response would be free, but then a list of 200 sites would send 200 requests at once. The lookup costs a round trip to the gate, and for an address
that is not in use one more write to the ledger. Hosts named by `--connect-to` pay neither.

**An address costs nothing until it is crowded.** While its hosts together cannot exceed 8 connections, or it has only one, they keep their exclusive grants and make no calls. Beyond that, each turn needs a ticket.
Hosts wait for the address in an order that is fair to crawls, so a giant with 98 hosts there does not crowd out a crawl with two.

**Rests count, up to a second.** If only open requests counted, 8 of them would double the latency of a four-core server from the start, and we would never learn what is usual for it. The price is that a platform needs
about one connection for each crawl, and gets one more a second.

**Each site is compared with itself.** Sites on a platform differ severalfold in their latency, so a change in which of them are being crawled would look like a slowdown. Each gives at most one sample a second, and
429 or 503 halves the address only if several sites say so. Otherwise one site's outage would slow all its neighbours.

### What failed
| what we saw | why | now |
|---|---|---|
| A server with one core became 58 to 76 times as slow | Each site learned what is usual while we were already pressing the server, so the baseline crept up | A site's first answers are corrected by the server's present slowdown, and the baseline falls when the server turns out faster. That gives ×6.8, which is still bad: the first 8 connections already overload such a server |
| 3 of 2,000 storms of faults exceeded the bound | A new gate gave out 8 connections to an address that workers it had not yet heard from were using | Addresses are in the inventory, like hosts. That is the extra write, which we had wanted to avoid |
| A test on real processes saw 9 connections of 8 | A host counted as alone while eight others only rested | Rests count there too |
| A crawl with 100,000 dead hosts took 211 s on two cores, and 167 s of CPU | A host went to the back of the crawl's queue after its lookup, and its name had left the cache by its next turn | It goes first: at most 134 s, and 96 s of CPU |

After these, 4,000 storms with widened hosts and crowded addresses (6.7 million requests) and 6,000 of the older kinds showed no breach.

    FAIRSHARE_GATE_SEEDS=2000 go test ./internal/gate -run PolitenessHolds -timeout 1h
    lab run fragile-hosts

In `fragile-hosts`, through the deaths of a worker, the leader and then all nodes, 200 sites on a server that answers twenty requests a second made it **1.32 times** as slow, at 14.6 requests a second.
A platform that gets two new crawls a second held them up while it was cold, with a stretch of 1.8 at p99, since its bound grows by only one a second. Once warm it held up none.

### A later fix: new crawls go first at an address too
At [the design target](../lab/reports/design-target.md), new crawls waited up to 85 s for their first request. All the slowest were at addresses that dozens of crawls shared.
An address's line was ordered by usage after the turn, so a crawl of weight 1 came after every other had had as many turns as its weight. Hosts had a rule for newcomers, and addresses had none.

| 100 crawls of weight 10 at 8 connections, on simulated time | a new crawl of weight 1 starts after |
|---|---|
| ordered by usage after the turn | 140 s |
| the first turn is placed as the heaviest crawl's would be | 3 to 11 s, since crawls of equal weight tie, and it comes after all of those |
| **the first turn goes to the head of the line, and is paid for afterwards** | under 1.5 s |

A crawl or a tenant that still owes for earlier turns does not go first, and at most eight do so in a row, so a stream of new crawls cannot shut the others out.
That only shortens the start. The crawl's further turns come by its weight, as before.

### A later fix: sites that are down do not keep narrowing their address
In `lab run mixed-day --seed 17020`, three of nine sites on one address had an outage with 503. Each of their probes counted as news of an overloaded server, so the address went from 8 connections to 1,
and two healthy crawls there had 88% of their shares. The contract allows that, but nobody would call it right.

| whose 429 or 503 counts, on simulated time | six healthy crawls beside three sites that are down, of 250 requests | a server that takes two requests a second |
|---|---|---|
| any host's | 31 to 35 | is left with at most 2 connections |
| only that of a host which has answered well since its last | over 225 | **keeps all 8**, as most of its sites never get a good answer |
| **that, or any host's unless most are being served** | over 225 | at most 2 |

The beginning of an outage still halves the address once, since nothing yet tells it from an overload. A server that refuses beyond twenty a second now refuses up to 1.6% of our requests, where it was 0.7%.
