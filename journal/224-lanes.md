# 224. Lanes: standing grants at a shared address

This file continues [30](30-turns-and-addresses.md#addresses). The code is `lanes.go` in `internal/gate`.

## The problem
Two hosts with short rests made an address *crowded*, since only one of its connections may be quick. Every turn there then needed a ticket from the leader.
In `BenchmarkManyCrawls -many.quick`, 63% of all tickets had that cause, and none was for an address that was full.
So such crawls slowed down when the leader was far away, and stood still during an election.

## The design
A host's only user gets an exclusive grant with a *lane*. A lane for pages has the crawl's connections, and each request holds one for the full rest.
The quick lane is the address's quick connection. Its table hands it back when no embeds wait. The gate counts a lane's connections as occupied until the table has given them up.

**Nobody waits for a lane's sake.** When a host has to wait at the address, the gate recalls all lanes, and gives none for two seconds. When a second host has embeds, it recalls the quick lane.
Tickets then do what they did before. So lanes have no rules of their own for weights, newcomers, tenants or requests that hang.

Tables send the latest time to the first byte of each lane together, once a second. Those samples keep the address's width moving, and cost no settling of a host.

| option | verdict |
|---|---|
| Grants without the rule of one quick connection | It showed the most that could be gained, 98% in the table below. It breaks a promise to site owners. |
| Lease the quick connection for up to a second while another host waits | Not built. On a ticket, the waiting host takes spare connections meanwhile, and a newcomer goes first. A lease would have needed both rules again. |
| Keep the quick lane until another host asks for it | Not built. A page could then occupy the quick connection, and a newcomer would wait for that page. |
| **Lanes while nobody waits** | Chosen. |

## What it gains
Old and new ran side by side on a machine that was short of CPU. Each figure is one run.

| | before | with lanes |
|---|---|---|
| 14 crawls at each of two addresses, on real processes, with 50 ms added to each call to the gate: pages, of those at addresses of their own, from 20 s to 65 s | 93% | 101% |
| the same over all 70 s, while the addresses grow from 8 connections | 91% | 96% |
| 14 crawls on simulated time, with messages of up to 40 ms and an election of 10 s among 80: their pace; calls in a minute | 72%; 5,139 | 100%; 273 |
| `BenchmarkManyCrawls`: the gate's CPU for a page | 42 and 50 µs | 22 and 26 µs |
| its calls to the gate in 20 s | 50,355 and 44,130 | 21,679 and 22,497 |
| its leader's cores | 0.65 and 0.64 | 0.47 and 0.49 |
| its starts at p50 | 180 and 258 ms | 80 and 124 ms |
| `lab run registry`: the gate's CPU for a page | 64 and 59 µs | 74 and 48 µs |
| `lab run national` | 117 and 114 µs | 79 and 137 µs |

    go test ./internal/coordinator -run xxx -bench ManyCrawls -benchtime 1x -many.crawls 2000 -many.workers 100 -many.quick \
        -many.servers 1000 -many.new 300 -many.polls 20 -many.warm 15s -many.span 20s -many.out P
    go test ./internal/gate -run NeedNoLeader -v -bench ArticleAtASharedAddress -benchtime 1x

**The aim was 15 µs a page, and it is missed.** The benchmark's third parties are shared hosts, which still need tickets.
`national` and `registry` gain nothing that we could measure. Their hosts have only a few pages each, and their busiest addresses are full.
Their profiles are flat: the gate makes a claim, places it, lists it and forgets it. To gain there, the gate would have to lend a crawl an address's connections without hearing of each host.

## What it costs
`BenchmarkArticleAtASharedAddress` adds a crawl of one article with 36 embeds, 100 times for each of 16 settings.

| the leader's distance; the neighbours' pages | start at p50 | the article's end at p50 | its latest end |
|---|---|---|---|
| 1 ms; no embeds | 1 ms later to 101 ms sooner | 10 to 130 ms sooner | 150 ms later to 920 sooner |
| 1 ms; 5 embeds | 2 to 7 ms later | 0 to 120 ms later | 960 ms later to 180 sooner |
| up to 40 ms; no embeds | 38 to 76 ms sooner | 180 to 260 ms sooner | 100 to 340 ms sooner |
| up to 40 ms; 5 embeds | 28 to 66 ms sooner | 30 to 70 ms sooner | 230 to 810 ms later |

An article takes 3 to 4.5 s. The worst cases are later where the neighbours have embeds, probably since the quick lane must first be recalled. Such addresses also save only a tenth of their calls, at most.

A worker that cannot reach the leader keeps its lanes, as it keeps its other grants. So it hears of a narrower address only when the leader is back, where it used to stop.

## What failed
- **The first lanes made an article 0.9 s slower.** A request that was no page held the lane for a second, though the crawl's own rules let the next follow at once. A lane is now handed back whenever it would delay a request.
- **We took the old code to keep the address's rules exactly.** The simulation's audit counted only the shortest rest at an address, and did not know of the quick connection.
  A stricter one, `auditLanes`, failed 34 of 500 storms without lanes. The causes were bugs [2240](bugs/2240-a-new-gate-sees-an-empty-address.md), [2241](bugs/2241-a-fresh-grant-is-not-quick.md), [2242](bugs/2242-an-address-forgets-a-host-that-ends.md) and [2243](bugs/2243-a-parked-claim-is-not-quick.md). Now 6,000 storms pass.
  That audit gives all crawls of a storm one delay. It does not judge a host that is alone at its address, or the rest after a request that a worker's death has cut.

## Tests that were replaced
`TestAddressesThatOnlyShareAQuickConnectionTakeNoRoomAmongWidths` took 100 calls as its proof that the address was crowded. It now asks the gate, and needs 50 calls, which carry samples. Its verdict on widths is unchanged.

An independent check found the replacement as strict: it asks for the premise itself, and keeps the verdict.
