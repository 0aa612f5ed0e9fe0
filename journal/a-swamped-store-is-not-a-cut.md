# A swamped store is not a cut

## The problem
A worker that keeps its lease but has had no answer from the store for 10 s loses its partitions, if most others are well. In the first run at
[the design target](fifty-thousand-pages-a-second.md) the leader did that 776 times, and no cable was cut. Ceph's gateways were full, so at any moment
a few workers had been waiting for long, and a moment later it was a few others. Each move threw away fetched pages and added reads to the queue.

## Options
| | why not, or what it measured |
|---|---|
| A longer patience, always | Not built. Every real cut would cost as much more, to guard against a rare state |
| Keep a barred worker barred for longer | Not built. It suits one bad worker, but here the victims change, so more and more would be barred |
| Count "slow down" as an answer | Not built. A full gateway mostly says nothing, and lets the call wait |
| Double the patience whenever a barred worker recovers | Not built. One rack cut off for 15 s looks like 75 false alarms |
| **Look for long waits that ended by themselves, at different workers and at different times** | 0 moves in five minutes, where the old rule makes 100 to 117 |

One cut or one outage makes waits that all overlap, and one bad worker makes them only at itself. So the leader keeps each worker's last wait of 5 s or
more for a minute. If two of them do not overlap, its patience is twice the longest, and at most a minute. A full disk is judged as before.

The figures are from a simulated clock, with 20 workers, 40 crawls, and a wait of 6 to 18 s beginning somewhere every 4 s:
`go test ./internal/coordinator -run Swamped`. We did not swamp a real Ceph again to confirm them.

## One worker whose store is very slow
The check on separate VMs found the opposite case. Two workers' calls took 12 s each. They were barred after 10.5 s, rightly, and trusted again 2 s later, as
their first calls ended. Being empty, one was given 19 crawls of healthy workers, which it could not read, and lost them 11 s later.
Probation at the leader would not do: a barred worker has no calls to make, and so looks well. So the worker does not count a call of 8 s or more as a
success, and goes on probing until one is quick.

## What it costs
The first waits still cause moves, before the pattern shows. A worker that is really cut off from a swamped store keeps its partitions for up to a
minute, and not 10 s. So does one whose cut follows two other, separate cuts within a minute. That costs its crawls time, and no page.
