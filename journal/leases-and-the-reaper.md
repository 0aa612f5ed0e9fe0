# Leases are plain keys, and a reaper expires them

## The problem
A worker's partitions must move soon after it dies, and never while it is healthy. etcd has leases
of its own, and they were the obvious choice.

## What was measured
From the spike (`git show 4718f21:spikes/ledger/RESULTS.md`): three members, 1,000 clients, 75 of
which die, and the leader stopped for 10 s with SIGSTOP.

| liveness | healthy workers evicted, per run | last dead worker gone |
|---|---|---|
| etcd's leases, stock client | 712, 860 | 8.5 to 9.4 s |
| etcd's leases, 500 ms a try and then the next member | 442 to 909 in 7 of 10 runs | 6.9 to 10.0 s |
| a key for each worker, and a reaper | 0 in 6 of 6 runs | 4.3 s at a TTL of 3 s |

A leader that wakes up goes on revoking the leases that it believes to have lapsed, and its revokes
have no condition. No setting that we tried prevented it.

## The decision
`internal/ledger/reaper.go`. Safety and kindness are separate mechanisms.

- **Safety: no lease ends sooner than a TTL after its last acknowledged renewal was sent.** A lease's
  clock starts when the leader's mirror sees the renewal, which is later than the sending, and the
  deletion depends on that renewal still being the last. No two nodes' clocks are compared.
- **Kindness: silence counts only while the reaper could have been heard itself.** It writes a pulse
  ten times a second, in the same lane as the renewals. After a second without one (an election, an
  outage, a frozen process) all clocks start afresh, with a second of grace. The spike's reaper used
  reads for this, but what a worker needs to stay alive is a write.
- Renewals write a key of their own. Commits depend on the lease's key, so renewals and commits never
  conflict with each other.
- A partition that has never committed is moved after one second of silence. It has nothing to lose,
  and its user is waiting for the start. (Since then, it [does not wait for the leases' grace](starts-through-faults.md).)

It costs ten writes a second on an idle cluster. A worker that dies together with the leader is
expired an election and 4 s later, instead of 3 s.

## What went wrong on the way
- **An ended lease could come back.** The first version made creation depend on one key that every
  expiry wrote. That stops a transaction that lands late, but not a *request* that arrives late and is
  decided afresh. An end now leaves a mark of its own for six hours.
- **The condition on the deletion was untested.** With that line removed, every test passed, the
  seeded fault test included: the window is one round trip wide.
  `TestRenewalThatRacesTheReaperEitherFailsOrCounts` now sweeps a renewal across it, and fails without
  the line.
- **A store's recovery punished the last worker to notice it.** A worker loses its partitions if its
  uploads have failed for 10 s while most others' work. After an outage of the whole store, that was
  true for an instant of whoever reported last.
  `TestWorkerLosesItsPartitionsOnlyIfItAloneCannotReachTheStore` found it. Only time during which the
  others' uploads work counts now.

These bugs were also planted, one at a time, and each failed `go test ./internal/ledger`: no condition
on the head, none on the lease, none on the leader's epoch, no fresh clocks, no barrier before a read,
and no guard on the cluster's limit.
