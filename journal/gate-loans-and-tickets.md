# Politeness across crawls: loans and tickets

All crawls together may load a host no more than the boldest would alone, on whatever workers. Somebody has
to see them all, and that somebody (the leader's gate) must not be asked before each of 50,000 fetches a second.

The figures below come from real tables, agents and gates on simulated time (`internal/gate/sim_test.go`), not
from real processes. A message takes between a quarter and all of the stated transit time. Sites answer in 20 ms.
Each alternative is a one-line change, given with it. Repeat with

    go test ./internal/gate -run 'Lent|Fifty|Nobody' -v -bench .

## Ask for every turn, or lend the host

One crawl, 4 connections, 100 ms delay, one minute (`TestLentHostCostsNoCalls`):

| | calls to the gate |
|---|---|
| a ticket for every turn (make `soleUser` return nil) | 4,078 |
| **the host is lent while nobody else wants it** | 1 |

The price is a second mode and a recall, and one weakness that cannot be removed: a live worker that is cut off
from the leader keeps its hosts, and another crawl waits for them until it is heard or its lease ends.

A turn at a lent host costs 1.1 µs in a table of 50,000 hosts. A claim takes 326 bytes at the worker and 478 at
the leader, so a million claims are about half a gigabyte there. A turn at a shared host costs 3.9 µs with 50 crawls
and 7.9 µs with 10,000 (table, agent and gate together, without encoding or network).

## When to give a ticket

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

## Whose turn

Each crawl has a tag: the host's time that it has had, rests included, divided by its weight. Tags are soft state,
so they start equal after each leader change, and how the first round is ordered matters. The part of their due that
the ten lightest of fifty crawls got in the minute after a leader change (`claim.rank`, 1 ms transit):

| ranked by the next turn's | no delay | 100 ms | 1 s (their due is 2 turns in all) |
|---|---|---|---|
| start | 112% | 101% | 525% |
| **middle** | 99% | 126% | 0% |
| end | 86% | 63% | 0% |

No rule wins every column, because a crawl cannot have a fraction of a turn. Ranking by the start gives everyone one
turn before the weights count, which is worst at ordinary delays. Ranking by the end shorted the light crawls in every
case. Over 4 to 20 minutes, with a worker and the leader killed, the crawl furthest from its weight was 2.8% off and
the host 96.7% to 98.8% busy (`TestFiftyCrawlsTakeTurnsByWeight`).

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

## A mistake that cost half the calls

At first a table reported how many tickets it could use without counting the connections that it had open. Each ticket
then made it ask for the next at once: 4.0 calls a request. Counting them gives 2.0, one to collect the ticket and one
to report the end.
