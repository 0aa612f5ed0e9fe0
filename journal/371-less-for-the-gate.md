# 371. Less for the gate to do at each host of a national crawl

## The problem
On 53 machines, `domain-deadline` saved 2,000 to 9,000 pages a second. The leader's gate is one goroutine, and used 60 to 75% of a core that had lost a third of its time to other machines.

We counted its messages in a small run: four parts with windows of 2,048 hosts, and 600,000 seeds. It fetched about one page of each live host, for [reasons of their own](372-one-page-of-each-host.md), so the gate's cost went by hosts. In ten seconds it got 62,951 reports:

| Reports | What they said |
|---|---|
| 16,252 | a new host, without an address. The grant served only to look that up |
| 10,909 | its address. The other third of the hosts were dead |
| 21,253 | a turn has ended, or is wanted, mostly at a crowded address |
| 14,524 | the claim is over |

Half of the hosts in the gate's memory had no address yet.

**A wrong guess:** that windows churn the same hosts through the gate. Only one arrival in ten was postponed, and hardly any came back within the run.

## The measure
We recorded 45 s of the agents' requests, and replayed eight renamed copies into one gate, so that it is too large for the processor's cache as it is in the cluster. The figure is the gate's CPU time for each host that has an address. The machine was crowded, so the versions ran side by side, once. Replays of one version at other times differed by up to 30%.

| Change | Reports for each such host | µs |
|---|---|---|
| Before | 5.7 | 61 |
| Scouts, and a postponed claim ends at once | 3.9 | 50 |
| Queues with their own copies of the keys | 3.9 | 49 |
| A host has room for its lists, and its first crawl needs no map | 3.9 | 38 |
| Room for its first claim and team too (not kept) | 3.9 | 5% fewer |
| Huge pages for the heap (not kept) | 3.9 | 13% fewer |

The last four give the same number of orders and tickets.

Postponing a host as soon as its scout finds a long line changes the requests themselves, so it needed a run of its own. With two places in each line, as one of 64 parts has, the hosts in line at the gate fell from about 2,200 to 900. The gate's time for each request to a site fell from 27 to 22 µs. That is one run of each, like the first two rows above.

## Decision
- **Scouts** (`gate/scout.go`). A table of over 64 hosts gives a new host's first turn by itself. That turn only looks up the address, in the crawl's own slot as before, and the fetcher refuses to send anything on it. A small crawl's start is unchanged.
- **A part takes only its share of a line** (`turnAway` in `partition/window.go`). Each part kept 16 hosts waiting at a crowded address as if it were alone, and each of those kept its place in the window for 10 s. Now a new host that finds its part's share taken is postponed before the gate hears of it, if others wait for the window. A host that comes back is never turned away again.
- **Fewer objects** (`gate/room.go`). The profile was flat, with about 200 ns at the first read of each object.

We did not build such lines into the gate's tables. A host held back there would be claimed just before its 10 s were over, and one that waits for another reason would hold up its neighbours.

To use `Table.Start`'s lookups for all hosts would have been less code. But those run outside the crawl's slots, so nothing would bound them, and dead hosts would still be claimed. Huge pages need a setting of the machine, or advice on memory that belongs to Go's runtime.
