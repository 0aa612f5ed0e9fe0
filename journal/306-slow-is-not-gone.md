# 306. A node that is slow is not gone

A worker that is short of CPU no longer meets its own lateness with more calls. **The aim is still missed:** the slowest starts take far more than 2 s, and no crawl is queued for lack of CPU ([168](bugs/168-starts-when-cpu-is-short.md)).

## The problem
In `lab run overload`, 100 workers share one core. We cut it to 80 s, starved them from 30 s on, and used a build that notes each step of a start and counts every call.

| mean time from 50 s on, in ms | workers starved | coordinators starved | both, on one core |
|---|---|---|---|
| the ledger's write | 4 | 28 | 1,232 |
| until a worker's `Watch` is answered | 164 | 30 | 10,748 |
| until the worker has read that, and opened the crawl | 695 | 117 | 620 |
| the gate, until the first request | 1,906 | 275 | 5,612 |

The last column has only the 8 crawls that got through every step.

**Giants had already given way:** under 3% of the slots were busy. Polite crawls and the calls between nodes filled the core. A worker then waits about 0.4 s for each turn on it, so a start costs that for each message.
Half of the calls came from mistaking a slow node for one that has gone.

| calls a second, on starved workers | before | after | the change |
|---|---|---|---|
| beats | 493 | 1 at most | Since [the jury](286-a-jury-of-workers.md), any late renewal brought 12 beats a second. No beat prolongs a long lease, so its worker now beats only while it is refused |
| probes for a way to the leader | 108 | 12 | They followed any answer over 0.2 s. Now they follow one that is three times as slow as the latest |
| probes of a giant's holder | 80 | 1 | Each had 0.5 s, so 75 failed. A starved borrower now waits 6 s longer, for them and for its exchanges |
| all | about 1,450 | about 750 | |

Three more changes are of the same kind.
- **The leader dismissed starved workers after 5 s,** although their lease is 9 s, and others had to load their crawls. It now waits 11 s. Runs had 11 to 107 dismissals before, and at most one after.
- **A call to the ledger gave up after 2 s, and came again.** It now waits three times as long as renewals have lately taken, and at most 9 s. A prompt answer from another coordinator still cuts it short.
- **A provisional grant lapsed before the worker could read it,** in 23 of 25 slow starts that we drew. The worker had to call again. A worker whose answers take over 0.15 s now marks its request as *patient*. The leader holds the reply until the host is in the inventory, for at most 0.1 s, and gives a lasting grant. Then none of 25 had a provisional grant.

## Starts
Each row is one run, in the order in which they ran, from 45 s to 80 s. The machine's load was between 120 and 500 on 32 cores, and builds and tests shared the lab's other cores. So only large differences mean anything. Before is c9660f1d.

| starved | code | p50 | p99 | pages saved | leases lost |
|---|---|---|---|---|---|
| workers | before | 2.3 s | 11.0 s | 17,028 | 15 |
| workers | fewer beats and probes of the leader | 3.0 s | 20.8 s | 14,182 | 20 |
| workers | all but patient requests | 2.1 s | 10.2 s | 19,528 | 0 |
| coordinators | before | 0.10 s | 4.1 s | 25,083 | 3 |
| workers | after | 1.5 s | 13.8 s | 16,719 | 0 |
| workers | before | 6.6 s | 54.0 s | 11,277 | 107 |
| coordinators | after | 0.14 s | 1.3 s | 17,807 | 0 |
| workers | after | 1.6 s | 8.4 s | 18,235 | 1 |
| coordinators | before | 0.03 s | 0.75 s | 24,675 | 0 |
| workers | before | 2.4 s | 15.1 s | 16,459 | 11 |
| coordinators | after | 0.03 s | 0.53 s | 35,455 | 0 |
| coordinators | before | 0.02 s | 0.25 s | 32,617 | 0 |
| workers | after | 1.2 s | 7.2 s | 18,560 | 1 |

On starved workers the median fell from 2.3 s or more to 1.6 s or less. For starved coordinators the runs show no difference: they follow the machine's load.
We also cut the wait after the run to 10 s. Some crawls had not finished by then in most runs of the old code, and in one of the five of the final code.

## Wrong guesses
- **That the beats were most of it.** They were a third of the calls, but stopping them and the probes of the leader did not measurably help by itself. The core stayed full.
- **That the ledger's write would be slow.** It is 4 ms while only workers starve.

## What stays open
- Workers that are starved still renew, report and poll for work 500 times a second. Reports cannot be rarer while the planner forgets a worker after 1 s.
- Polite crawls are spared in a shortage. Once they fill the cores, only slowing them or queueing new crawls could keep a start within 2 s. Neither is built.
- With coordinators and workers on one core, raft held five elections in 50 s, and the ledger refused most calls. That was as bad with the first changes as without them, and was not run with the last two.
