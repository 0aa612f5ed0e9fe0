# A lightly loaded node spends its CPU on waking up

## The problem
Most workers are mostly idle: ten polite crawls make nine pages a second. Such a worker used 18 to 24 ms
of CPU a second, of which the pages' own work was a quarter to a third. Three coordinators used 0.4 cores
for ten workers.

We expected the workers' five calls a second to be the cost, and planned one combined heartbeat. `perf`
put gRPC at a tenth of a worker or less, so it was not built. The costs were these:

- **Go's monitor thread: 17 to 30% of a worker.** Whenever anything runs, it polls every 20 µs plus the
  kernel's timer slack, which is 50 µs. Go's own profiler does not show it.
- **Rounds of raft.** At 150 workers, most of a coordinator's profile was raft's small messages and the
  wake-ups that they cause. Every status call made two barriers (who asks, and then the crawl), and every
  `Watch` without news one.

## The decisions
- Nodes run with a timer slack of 1 ms (`internal/cli/slack_linux.go`). Go's timers are no finer than
  that anyway. A thread can set only its own slack, so the process sets it and executes itself again.
  The monitor fell to 2% of a worker. The price: a sleep may be 1 ms longer, and a one-core worker notices
  that much later that a system call has blocked.
- A `GET` needs one barrier, and those that only `GET`s want are 20 ms apart (`internal/ledger/barrier.go`).
  It is still linearizable, as the barrier begins after the request. `POST`s and news for a worker do not wait.
  The price: a status call takes 10 ms at the median under load, where it took 2.
- `Watch` says that there is no news if a barrier has passed in the last 250 ms.
- Batches of renewals are 50 ms apart, and of commits 25 ms, where both were 10.

## Measured
On 8-core VMs, one run each, all changes together. The same VM's figures varied by up to 45% between
later runs, so the counts of context switches are the firmer evidence. `lab run scaling --scale 1` and
`--scale 15`, shortened to 45 s:

| | 10 workers, before | after | 150 workers, before | after |
|---|---|---|---|---|
| a worker, ms of CPU a second | 23.8 | 17.7 | 17.8 | 10.9 |
| its context switches a second | 343 | 130 | 349 | 147 |
| three coordinators, cores | 0.40 | 0.25 | 1.85 | 0.75 |
| their context switches a second | 7,200 | 3,600 | 37,100 | 13,800 |
| pages per CPU-second | 125 | 185 | 277 | 461 |
| start, p99 | 12 ms | 8 ms | 28 ms | 9 ms |
| status, p50 and p99 | 2, 13 ms | 2, 19 ms | 2, 16 ms | 10, 22 ms |
