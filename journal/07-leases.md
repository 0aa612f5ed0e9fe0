# 7. Leases are plain keys, which the leader expires

A worker may commit and fetch only while it has a lease. Leases are ordinary keys in the ledger, and a loop on the leader (the *reaper*) deletes one
that has not been renewed for 3 s. We do not use etcd's own leases, because they evicted healthy workers.

## The problem
A worker's partitions must move soon after it dies, and never while it is healthy. etcd has leases
of its own, and they were the obvious choice.

## Options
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
Not ending a lease too early for the worker (safety) and not blaming a worker for the ledger's own trouble (patience) are separate mechanisms.

- **Safety: no lease ends sooner than a TTL after its last acknowledged renewal was sent.** A lease's
  clock starts when the leader's mirror sees the renewal, which is later than the sending, and the
  deletion depends on that renewal still being the last. No two nodes' clocks are compared.
- **Patience: silence counts only while the reaper could have been heard itself.** It writes a pulse
  ten times a second, in the same lane as the renewals. After a second without one (an election, an
  outage, a frozen process) all clocks start afresh, with a second of grace. The spike's reaper used
  reads for this, but what a worker needs to stay alive is a write.
- Renewals write a key of their own. Commits depend on the lease's key, so renewals and commits never
  conflict with each other.
- A partition that has never committed is moved after one second of silence. It has nothing to lose,
  and its user is waiting for the start. (Since then, it [does not wait for the leases' grace](11-politeness-across-crawls.md#a-later-fix-a-new-gate-grants-at-once-the-hosts-that-nobody-was-using).)

It costs ten writes a second on an idle cluster. A worker that dies together with the leader is
expired an election and 4 s later, instead of 3 s.

## What failed on the way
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

## A later fix: a restarted worker ends its predecessor's lease
A worker that crashes is usually back in a moment, and its partitions move as soon as a new lease has its name.
Yet its crawls took 4 s to recover, and 7 s if every node had been killed. They were waiting for their *hosts*:
the gate frees those only when the old lease ends, since until then its requests may be open. A new leader adds a
second of grace to the 3 s, and lends no host at all until every old lease has ended.

So the new process ends the old lease (537446b), given two proofs.

- **The process is dead.** It wrote its lease into the file that it kept locked, with that file's inode and the
  kernel's boot id. Whoever holds the lock on the same inode under the same boot knows that the writer is gone. A
  copy of the directory, or a clone of the disk, proves nothing and ends nothing.
- **No borrower has its requests open.** A worker lends no time until a renewal that says "I lend" has been
  acknowledged, and takes the word back after 30 s without a borrower. It is a counter, so a late renewal cannot
  undo it. If the ledger has the word, it refuses, and the successor asks again 2.9 s after its own start.

The second proof costs a worker's first loan one renewal. Timeouts, fencing and rests are as they were.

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

These alternatives were rejected by argument, and not built:
- **"I lend" on the worker's disk.** It needs no change to the ledger, but a directory that is rolled back says "never lent".
- **A refused connection as proof of death.** A firewall that rejects, or a proxy that restarts, refuses for a live
  worker, whose requests would then overlap its successor's. And a machine that loses power refuses nothing.
- **A shorter lease.** Requests stop 150 ms before it could end, and it is renewed every 500 ms. At 2 s, an election of
  1.35 s could abort every open request in the cluster. That would be paid on each change of leader, to save a second.
- **No grace after an election.** It would save a second when all restart, which is now saved anyway, and bring back the
  evictions that [the reaper](07-leases.md) was built to prevent.
- **Moving partitions after a second of silence.** It is safe for the data, but the hosts stay taken, so no page comes sooner,
  and each false alarm throws work away.

So a machine that stays down still costs its crawls 2.5 to 3.1 s, and then a rest, a fetch and a commit. A new crawl that is
placed on it is moved after a second of silence: the worst such start above, before the change, was 0.99 s.

## A later fix: a swamped store is not a broken link
This rule was later replaced by [one health report](25-one-health-report.md).

A worker that keeps its lease but has had no answer from the store for 10 s loses its partitions, if most others are well. In the first run at
[the design target](18-scale.md#fifty-thousand-pages-a-second-on-separate-vms) the leader did that 776 times, and no cable was cut. Ceph's gateways were full, so at any moment
a few workers had been waiting for long, and a moment later it was a few others. Each move threw away fetched pages and added reads to the queue.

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

The check on separate VMs found the opposite case. Two workers' calls took 12 s each. They were barred after 10.5 s, rightly, and trusted again 2 s later, as
their first calls ended. Being empty, one was given 19 crawls of healthy workers, which it could not read, and lost them 11 s later.
Probation at the leader would not do: a barred worker has no calls to make, and so looks well. So the worker does not count a call of 8 s or more as a
success, and goes on probing until one is quick.

**The price.** The first waits still cause moves, before the pattern shows. A worker that is really cut off from a swamped store keeps its partitions for up to a
minute, and not 10 s. So does one whose cut follows two other, separate cuts within a minute. That costs its crawls time, and no page.

## The price of a short lease: a starved cluster aborts requests
[With 150 workers on two cores](08-cancel-suspend-and-patch.md), over 40% of requests were aborted. We repeated that at a third of the size, with 50 workers and three coordinators on one
core of a machine that was itself overloaded, and a build that logged the reason for each abort. Single runs differ a great deal: 21 to 36% were aborted.

    printf '#!/bin/sh\nexec taskset -c 0 fairshare "$@"\n' > starved; chmod +x starved
    lab run thousand --binary ./starved --scale 0.05 --set judge.share_5m=0 --set 'faults=[]' \
        --set warmup=30s --set duration=70s --set drain=5s --set groups.steady.until=20s \
        --set groups.small.at=20s --set groups.popular.at=20s --set groups.steady.delay_ms=500..1500

| why, in the first run | requests |
|---|---|
| a borrower's loan ran out, or its crawl was cancelled at the end | 5,785 |
| the holder's own lease ran out | 596 |
| the holder's crawl was cancelled at the end | 427 |
| the slicer wanted the slot | 152 |

So the guess was right. A loan is valid only while its holder's lease is, and a slow renewal leaves about 1.7 s of that. A starved holder took 0.3 to 2 s to answer an
exchange, and a starved borrower as long to send the next. When the loan lapses, every open request must be cut: for all that the borrower knows, the next holder is about to
ask the same hosts. The giants of this workload have a request of 12 to 20 s in nearly every slot, so a lapse every half minute wastes very many. **That is the price
of politeness with a lease of 3 s**, and a longer lease would be paid for in every recovery.

### Two remedies that we did not keep
Each was run at the same time as the unchanged system, on the same three cores.

| | aborted | pages saved |
|---|---|---|
| unchanged | 8,802 | 10,228 |
| an exchange is not given up after 1 s, but after 3 s | 11,772 | 10,108 |
| a borrower rests for up to 16 s once lapses have cut more than a grant's worth (bc2d5f8) | 7,052 | 10,232 |
| unchanged, for 190 s | 24,943 | 66,414 |
| resting, for 190 s | 21,181 | 67,233 |

Most lapses had followed an exchange that timed out, so we expected much of the longer timeout. It was worse. Resting spared the sites 15 to 20% of the aborts
and saved no more pages, and it could cost a giant its share after two faults in a row. It was removed (c06ecda). So a starved cluster still wasted slow requests, until [its holders learnt to begin fewer](42-short-of-cpu.md).

### What those runs found besides
**One run had 16 requests more than 2 s after a cancel's answer**, the last by 0.3 s. A renewal had told the holder that the crawl was gone, but the holding's own goroutine
was to close the partition, and borrowers' calls got the CPU first. They were lent visits under the renewed lease. Each exchange and each request now
looks for such orders itself (`TestOutdatedHolderLendsNothingBeforeItsOwnLoopHasRun`). None of the seven runs since had a late request.

In the three short runs of the table, small crawls did not finish within the 5 s of `drain`. One of them also had a rest of 672 ms for 846, just after a
lease was lost with a request open. That looks like [the case that stays](08-cancel-suspend-and-patch.md).

## Bugs that were found later

### H6: a leader stayed leader although it could not do its job

| how it showed | fix | test |
|---|---|---|
| Only the leader lost the store. Nothing was retired, collected or deleted, since upkeep needs the leader's own store, and raft saw nothing wrong | After 10 s the leader asks the others in turn for a pass of the collector, and hands the lead to the first that succeeds (`leader/handover.go`). In an outage none does, and the lead stays | `TestALeaderHandsOverOnlyIfAnotherHasTheStoreThatItLacks`, `TestTheLeadCanBeHandedToANamedMember` |
| Workers reached the other coordinators, but not the leader, and no crawl started | Their calls for the leader now go through another coordinator, so the lead need not move. That belongs to P2 | see there |
| A slow disk under the leader slowed every start | It was mended before: `member/slowdisk.go` | `TestTheLeadGoesFromASlowDiskOnlyToAFasterOne` |
| A coordinator stayed out long after a cut had healed, and `fairshare ledger status` called it a voter meanwhile | The first was mended before: `member/streams.go`. The status now says that it hears no leader | `TestMembersHearEachOtherAgainAfterACut`, `TestAMemberThatHearsNoLeaderSaysSo` |
| 300 workers that started together wedged a well-used Ceph by listing it | It was mended before: a worker reads one object (`store.CheckClaim`). Three times over, 300 workers all joined within 8 s of the first one's start, on a Ceph of one host after 57,000 uploads and 51,000 deletions | the store's tests of `CheckClaim` |

**Cost.** None while the store works. A leader that has lost it is replaced within about half a minute, or within minutes if calls to the store hang.

**Checked independently.** The tests of the handover and of the status failed with their fixes taken out.

### ledger 5: a ledger whose writes all took over half a second acknowledged no renewal

**How it showed.** With 700 ms for each write, as on very slow disks, every renewal landed and none was answered, so workers would stop fetching for as long as that lasted.

**Cause.** A lane gives a batch up after a fixed time, since one that went to a dead leader is never answered.

**Fix.** If a batch times out although reads are answered, the next gets longer, up to four times as long. The first quick write undoes that.

**Test.** `TestALedgerWhoseEveryWriteIsSlowStillAnswers`.

**Cost.** A write that is lost while the ledger is that slow is repeated later.
