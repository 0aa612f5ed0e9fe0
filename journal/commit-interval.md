# Commit every second, and less often when the ledger has much to do

## The trade-off
Each round costs a worker one object in the store, and the ledger one write for each crawl. A longer
round costs work that a crash undoes, and counts that are older. It does not delay a finish, or the first
page after a recovery: those commit at once.

150 workers with 1,500 polite crawls and 1,350 pages a second on an 8-core VM, with the folder store in
memory; a quarter of the workers is killed. One run each:

    go run ./lab/cmd/lab run scaling --scale 15 --set 'cluster.flags=[--commit-interval=2s]' \
        --set warmup=15s --set duration=48s --set groups.steady.until=10s --set groups.small.at=12s \
        --set groups.small.until=25s --set watch.partitions=10s \
        --set 'faults=[{at: 37s, do: kill, target: worker, count: 37}]'

| interval | objects a second | coordinators, cores | a worker, ms a second | reported as refetched | stretch p99 | recovery p99 |
|---|---|---|---|---|---|---|
| 0.5 s | 311 | 1.17 | 16.0 | 8 | 0.81 | 5.25 s |
| 1 s | 159 | 1.16 | 16.2 | 23 | 0.81 | 5.22 s |
| 2 s | 80 | 1.03 | 14.8 | 33 | 0.81 | 5.10 s |
| 5 s | 33 | 0.85 | 13.8 | 77 | 0.81 | 5.30 s |

An earlier series had small crawls running at the kill. Its CPU figures were in no order (1 s was the
dearest by a third), so the differences above are within the VM's noise. But its stretch p99 was 0.86, 1.14, 1.20
and 1.29: a small crawl that is hit must do its lost pages again, politely. In that series all workers
also committed at the same moment, having started together. Each now has a phase of its own.
A store that charges more for an object, as Ceph does, was not measured.

## The decision
One second, since CPU hardly differs and the small crawl's wait does. `--commit-interval` is for stores that
charge by the request. Two things lengthen a round, to at most 5 s (`internal/worker/rounds.go`):

- **Many crawls.** At 10,000, applying writes was 18% of the leader's CPU, and every member pays it. The
  ledger advises a round that would make 4,000 commits a second, and workers round that down to whole
  intervals: 2 s from 8,000 running crawls.
- **A slow ledger.** A round is ten times as long as the faster of the last two commits. One slow commit
  may be an election, and changes nothing. A coordinator also has two batches of commits in flight, not
  four, since renewals queue behind them in raft's log.

## Overload
60 workers with 7,000 crawls; for 30 s all three coordinators shared one core with two busy loops, which
left each 0.2 cores. One run each; "after" includes [the cheaper reads](wake-ups.md), but not the advice.

| | before | after |
|---|---|---|
| leases expired | 0 | 0 |
| pages that clients had seen saved by the 41st second | 62,000 | 188,000 |
| start, p50 and p99 | 4.6, 12.9 s | 2.8, 6.6 s |
| status, p50 and p99 | 774 ms, 2.9 s | 199 ms, 2.8 s |
| the small crawls had finished after | 85 s | 55 s |

Both passed the audit. Nobody is evicted and work goes on, but starts suffer with everything else.
