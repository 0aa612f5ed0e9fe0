# Workers reach the ledger through coordinators, which batch

## The problem
At the design target, 1,000 workers send 2,000 renewals and 1,000 commits of ten heads a second, while
users poll 10,000 crawls. The busiest coordinator should stay under two cores. In the spike
(`git show 4718f21:spikes/ledger/RESULTS.md`) the commits alone took 0.9 to 1.0 cores of etcd's leader, and
an etcd that was offered too much did less: 3,856 transactions a second out of 8,000, at a p99 of 7.9 s.

## The decision
The spike's workers were etcd clients. Ours call any coordinator instead, so that the rules of a commit
live in one place, etcd needs no client port, and somebody can bound what it is offered.

- Each coordinator **mirrors** the whole ledger, decoded and indexed. A read is one barrier, shared by
  all who are waiting, and then a look at memory.
- A write is **decided on the mirror and checked by etcd**, against the revisions that it read. A decision
  that writes nothing, such as "rejected" or "expired", is checked in the same way. So no code path can
  answer from a stale mirror by forgetting a barrier.
- Writes travel in three **lanes**: renewals, commits and the rest. A lane nests whatever is waiting in one etcd
  transaction, and has four in flight at most (eight for the rest). The first two leave 10 ms between
  batches. The third, which carries a crawl's start, never waits.

## Measured
Three coordinator processes with `GOMAXPROCS=4`, real etcd and mutual TLS on loopback. The workers make all
their calls but the gate's, and fetch nothing. They share three connections, so the cost of 1,000 separate
ones is missing. Users add 50 crawls, 500 status calls and 10 lists a second, and one burst of 300 crawls.
*Start* is from the POST to the worker having its assignment. Each row is one run of 20 s, on a
32-core machine that others kept at a load of 13 to 42, so **the tails are mostly noise**.

    go test ./internal/coordinator -run xxx -bench DesignTarget -benchtime 1x    # TMPDIR places etcd

| | etcd on | cores: busiest, others | commit p50 / p99, ms | start p50 / p99 | status p99 |
|---|---|---|---|---|---|
| one transaction a call | disk | 2.38, 1.86 | 3.1 / 13 | 6.7 / 27 | 13 |
| one transaction a call | tmpfs | 1.92, 1.50 | 3.0 / 25 | 5.6 / 46 | 24 |
| **batched** | disk | 1.72, 1.29 | 10.8 / 37 | 7.7 / 57 | 31 |
| **batched** | disk | 1.45, 1.07 | 14.7 / 275 | 18 / 601 | 260 |
| **batched** | tmpfs | 1.61, 1.20 | 9.4 / 25 | 4.5 / 31 | 18 |
| **batched** | tmpfs | 1.73, 1.31 | 8.9 / 19 | 3.8 / 20 | 10 |

The benchmark has [since grown](the-leaders-slow-moments.md). For the first two rows, at 28e3bef (batches have since been [spaced further apart](wake-ups.md)):

    sed -i 's/batchOperations = 2048/batchOperations = 1/' internal/ledger/lane.go
    sed -i 's/(m, 4, 10\*time/(m, 1000, 0*time/' internal/ledger/ledger.go

## What it shows
Batching saves 0.2 to 0.9 cores on each coordinator, and costs a commit 6 to 8 ms, which nobody waits for.
That is a smaller gain than we expected, and at this load it does not improve any latency. We keep it for
the cores, and because it bounds what etcd is offered; we did not measure either version in overload.

One run on disk had tails of several hundred milliseconds in every call that touches etcd, and none in
the reports to the leader, which do not. The disk was shared, and the tails did not recur. We did not
prove the cause, but the lesson for operators stands: a linearizable read waits for etcd to apply, so
even status calls are only as quick as the ledger's disk.

## What it costs
Every coordinator holds every crawl's record and seeds in memory until the crawl is deleted, and one
that falls behind etcd's compaction loads all of it again.
