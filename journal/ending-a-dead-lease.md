# A restarted worker ends its predecessor's lease

## The problem
A worker that crashes is usually back in a moment, and its partitions move as soon as a new lease has its name.
Yet its crawls took 4 s to recover, and 7 s if every node had been killed. They were waiting for their *hosts*:
the gate frees those only when the old lease ends, since until then its requests may be open. A new leader adds a
second of grace to the 3 s, and lends no host at all until every old lease has ended.

## The decision
`internal/worker/succession.go`, in 537446b. The successor ends the old lease, given two proofs.

- **The process is dead.** It wrote its lease into the file that it kept locked, with that file's inode and the
  kernel's boot id. Whoever holds the lock on the same inode under the same boot knows that the writer is gone. A
  copy of the directory, or a clone of the disk, proves nothing and ends nothing.
- **No borrower has its requests open.** A worker lends no time until a renewal that says "I lend" has been
  acknowledged, and takes the word back after 30 s without a borrower. It is a counter, so a late renewal cannot
  undo it. If the ledger has the word, it refuses, and the successor asks again 2.9 s after its own start.

The second proof costs a worker's first loan one renewal. Timeouts, fencing and rests are as they were.

## Measured
`go run ./lab/cmd/lab run restart`: 60 crawls on 4 workers, restarted 100 ms after SIGKILL. One run each, with each
fault twice, on a shared machine at a load of 34 on 32 cores. The audit was clean in all four.

| seconds | before | after |
|---|---|---|
| one worker: recovery p50 | 3.85, 3.68 | 1.12, 1.13 |
| its worst | 4.06, 3.99 | 1.61, 1.35 |
| every node: recovery p50 | 6.22, 6.06 | 2.51, 2.46 |
| its worst | 6.92, 6.94 | 2.93, 2.88 |
| the worst start of a new crawl meanwhile | 5.55, 5.35 | 1.86, 1.74 |
| every node, with lenders (`--set groups.giant.count=4`): p50 | 6.90, 6.09 | 4.41, 4.37 |
| its worst | 7.77, 7.83 | 5.14, 6.01 |

Half a second of each is the crawls' own rest. The worst were often crawls that had not committed yet, and waited up to
a second for the next round; those now commit their first page at once, which these figures do not include. A single
worker that lends gains nothing, and in these runs the one that was killed alone apparently did not.

The seeded fault tests now restart half their workers this way. With the wait for borrowers taken out, they
showed a breach of politeness after 28 runs (`FAIRSHARE_PLANT=1 go test ./internal/faulttest -run Planted/a_successor -v`).

## Rejected, by argument
- **"I lend" on the worker's disk.** It needs no change to the ledger, but a directory that is rolled back says "never lent".
- **A refused connection as proof of death.** A firewall that rejects, or a proxy that restarts, refuses for a live
  worker, whose requests would then overlap its successor's. And a machine that loses power refuses nothing.
- **A shorter lease.** Requests stop 150 ms before it could end, and it is renewed every 500 ms. At 2 s, an election of
  1.35 s could abort every open request in the cluster. That would be paid on each change of leader, to save a second.
- **No grace after an election.** It would save a second when all restart, which is now saved anyway, and bring back the
  evictions that [the reaper](leases-and-the-reaper.md) was built to prevent.
- **Moving partitions after a second of silence.** It is safe for the data, but the hosts stay taken, so no page comes sooner,
  and each false alarm throws work away.

So a machine that stays down still costs its crawls 2.5 to 3.1 s, and then a rest, a fetch and a commit. A new crawl that is
placed on it is moved after a second of silence: the worst such start above, before the change, was 0.99 s.
