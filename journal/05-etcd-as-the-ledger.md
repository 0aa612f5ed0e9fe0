# 5. The ledger is etcd, inside the coordinators

One etcd group, embedded in the coordinators, holds leases, heads and crawls. Workers never talk to it. They call any coordinator, which decides
on a copy of the ledger in memory and sends etcd batches of transactions to check. Any coordinator can admit a crawl.

## The problem
Leases, heads and crawls need one small, linearizable, replicated home, with transactions that
compare and write many keys. At the target that is 1,000 commits a second, plus heartbeats.

## The decision
It is a Go library, so the system stays one program, and it has the multi-key transactions and
watches that we would otherwise write on top of a raft library. Only etcd was measured; the question
was whether one group is enough (`git show 4718f21:spikes/ledger/RESULTS.md`, three members of two cores):

| transaction | at our load | saturates at |
|---|---|---|
| one for each partition | 10,000/s, p99 60-83 ms | 12,000/s, and collapses at 15,000 |
| one for each worker, with ten heads | 1,000/s, p99 15-18 ms | about 5,000/s |

It is, with one transaction for each worker. The spike also found two things not to rely on: etcd's
leases (`[file 7](07-leases.md)), and a member's disk (`[file 6](06-the-disk-guard.md)).
The settings that we changed:

| | why |
|---|---|
| election timeout 500 ms, pre-vote | killing the leader stalled commits for 0.5 s, against 0.9-1.4 s with etcd's 1 s; a lease lasts 3 s |
| history compacted every 15 s | uncompacted, it grew by 7.5-10.7 GB an hour; compacted, the database stayed at 45-63 MB |
| no client port | a coordinator calls its own member in process, so there is nothing to secure |
| 4,096 operations and 8 MiB in a transaction | many workers' commits can share one |

### We start etcd's server ourselves
The first version (4b7fa1f) used etcd's `embed` package, which ties the port to one run of the
server. The guard needs a member to change its identity while its process and ports live on, so we
start `etcdserver` ourselves and serve its peer handler on our own listener. `Member.Client` is one
client across all those identities.

etcd's check on changes of membership is off: it counts only members that have been connected for
5 s, which would add that much to each step of a rolling restart. The guard has its own rule.

### The price
The guard reads and writes etcd's log and database through its storage packages
(`internal/ledger/member/history.go`). Those are exported, but are not a stable interface. The
package's tests restart real processes through that code, and must pass before etcd is upgraded.

## Workers reach the ledger through coordinators
At the design target, 1,000 workers send 2,000 renewals and 1,000 commits of ten heads a second, while
users poll 10,000 crawls. The busiest coordinator should stay under two cores. In the spike
(`git show 4718f21:spikes/ledger/RESULTS.md`) the commits alone took 0.9 to 1.0 cores of etcd's leader, and
an etcd that was offered too much did less: 3,856 transactions a second out of 8,000, at a p99 of 7.9 s.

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

The benchmark has [since grown](18-scale.md#the-leaders-slow-moments). For the first two rows, at 28e3bef (batches have since been [spaced further apart](17-the-cost-of-a-page.md#a-lightly-loaded-node-spends-its-cpu-on-waking-up)):

    sed -i 's/batchOperations = 2048/batchOperations = 1/' internal/ledger/lane.go
    sed -i 's/(m, 4, 10\*time/(m, 1000, 0*time/' internal/ledger/ledger.go

Batching saves 0.2 to 0.9 cores on each coordinator, and costs a commit 6 to 8 ms, which nobody waits for.
That is a smaller gain than we expected, and at this load it does not improve any latency. We keep it for
the cores, and because it bounds what etcd is offered; we did not measure either version in overload.

One run on disk had tails of several hundred milliseconds in every call that touches etcd, and none in
the reports to the leader, which do not. The disk was shared, and the tails did not recur. We did not
prove the cause, but the lesson for operators stands: a linearizable read waits for etcd to apply, so
even status calls are only as quick as the ledger's disk.

**The price.** Every coordinator holds every crawl's record and seeds in memory for as long as the ledger does, and one
that falls behind etcd's compaction loads all of it again.

## Any coordinator admits a crawl, and limits are still exact
A crawl's start is the number that matters most, so admission should be one transaction at whichever
coordinator got the POST, naming the holder too. But `max_running` must be exact while three coordinators
admit at once, 300 crawls in a second.

The options were these:
1. **Ask the leader.** Not built: no crawl could start during a change of leader until the new one had
   taken up its term, and every start would pay a further hop.
2. **A key that each admission depends on and rewrites.** Exact, but any two concurrent batches conflict,
   however far away the limit is.
3. **The same key, with slack.** A coordinator admits up to 32 crawls in one transaction, which writes the
   key once. So the key's *version* bounds how many crawls others have admitted unseen. With room left for
   n more batches, the condition is that the version has grown by at most n. Near the limit n is zero, and
   this is option 2. There is one key for the cluster and one for each tenant. The counts themselves
   come from the mirror's indexes, so a crawl that ends writes no shared key, and no counter can drift.

A burst of 300 through three coordinators, far below the limit.

| | real etcd on loopback and tmpfs: POST to assignment, p50 / p99 | simulated, up to 10 ms each way: time to admit, p50 / p99 | conflicts, simulated |
|---|---|---|---|
| 2, strict | 3.9 / 13 ms | 59 to 63 / 199 to 230 ms | 169 |
| **3, slack** | 3.6 / 14 ms | 36 to 37 / 55 to 60 ms | 0 |

The real figures are one run each of `BenchmarkDesignTarget` (see [file 5](05-etcd-as-the-ledger.md#workers-reach-the-ledger-through-coordinators)). The
simulated ones come from the burst of `TestBurstFarFromTheLimitsHasNoConflicts`, which prints the conflicts;
its calls were timed in three runs each. For option 2:

    sed -i 's|acc.room/admissionBatch|0|; s|a.room/admissionBatch|0|' internal/ledger/admission.go

### The other rules of admission
- **A refusal needs a barrier, not a condition.** Since endings write no shared key, a coordinator that is
  behind could queue a crawl although there is room. So each applicant waits for a read barrier first.
- **The queue is served in rounds**, with one crawl of each tenant in a round. A crawl joins the round after
  its tenant's last, or after the one being served. Its position is its rank in that order, so it can
  grow when another tenant arrives; a tenant at its own limit is passed over. Room that the queue is
  owed is not given to newcomers.
- **`max_running` defaults to 16 for each live slot**, which is 1,024 small crawls on a worker of 64 slots: 200 MB
  of its 512 MiB at the 200 KB that a small crawl may cost. This is arithmetic, not a measurement.
- **The holder** is the better of two random workers that renewed within the last second. Coordinators
  share stale figures, so always taking the best would send a whole burst to one worker.

## Wrong guesses
- **We expected batching to gain more.** It saves cores, and at our load improves no latency (above).
- **We expected a storm of conflicts from the strict admission key everywhere.** On loopback it makes no difference. It
  appears once the ledger takes as long as it would across zones or on a slow disk, and then uses most
  of the 250 ms that a start may take. The slack is two divisions, so we keep it.
  `TestLimitsAreExactAmongCoordinators` holds it to exact counts, and fails if the slack is too wide.

## A later fix: two transactions in one batch could each miss the other
An independent check raced the deletion of a crawl against a new crawl that was [deduplicated](39-revisits-and-retries.md) against it. Both succeeded in 3 of 1,255 races. Each reads a key that the other writes,
etcd judges a whole batch against one state, and a lane parted only transactions that write the same key. The seeded tests had not met it, and a reading of the rules had not found it, since each rule is right by itself.

Having the deletion write the other's key too would have mended that pair, and left the trap for the next rule. So the lane now leaves for the next batch any transaction that both reads what the batch writes and writes what it reads.
No cycle can close without such a one, so a batch always has the effect of some order. Leaving out every reader of a written key would do too, but would make harmless pairs conflict.

## Bugs that were found later

### H2: a transaction that was too large was repeated for ever

**How it showed.** Two crawls with a megabyte of patterns each stopped every tenant's queue, a worker's commits, or admission. Nothing was logged.
Lists of patterns have since been bounded at 64 KiB, but 128 crawls with one such list each still made a commit of 8.4 MB, and the
records that an older release accepted were still there.

**Cause.** Every change of state wrote the whole spec again, transactions were cut by their number of crawls, and etcd's refusal was taken for passing trouble.

**Fix.** A spec of over 4 KiB has a key of its own, `spec/CRAWL`, which is written only when it changes. An old record moves its spec there at its next change.
Every decision on many crawls stops once it has written 1 MiB (`Tx.Full`), and leaves the rest to the next. A lane sends a larger transaction alone, and etcd
accepts enough for the largest old records. Anything beyond that is logged and refused with 422, and is not repeated. Specs no longer spend six bytes on `<`, `>` and `&`.

**Tests.** `TestAChangeOfStateDoesNotRewriteACrawlsPatterns`, `TestHugeRecordsOfAnOlderReleaseBlockNothing` and `TestAChangeThatIsTooLargeIsRefusedAndNotRepeated`
in `internal/ledger`, and `TestALargeTransactionTravelsAlone` in `ledger/kv`.

**Cost.** One more kind of key. Old records are read as they are.

**Checked independently.** The diff was read for decisions that could still exceed a transaction, and none was found.

### H8: a ledger that was full once never took a write again

**How it showed.** At etcd's quota every write got 503, also those that would have made room. Nothing was logged, and a restart did not help.

**Cause.** etcd stores an alarm in its database, and nothing lifted it. Each tenant's bytes were bounded, but not their sum, nor the operator's.

**Fix.** etcd has no quota any more, and a member lifts any stored alarm before it serves. The ledger counts its own bytes instead. From 2 GiB on it refuses, with 429, new crawls and schedules
of whoever has more than an equal part, and from 4 GiB on everyone's. Commits, cancels, deletions and retirement always go on, so room comes back by itself.

**Tests.** `TestALedgerThatWasOnceFullTakesWritesAgain` in `ledger/member`, and `TestANearlyFullLedgerRefusesNewCrawlsUntilThereIsRoom` in `ledger/rules`. The real 4 GiB were not filled.

**Cost.** Eight bytes of memory for each key.

**Checked independently.** Both tests failed with their fixes taken out.

### S2: renaming one crawl filled every coordinator's memory

**How it showed.** Each `PATCH` of a few bytes wrote a record of 6 MB again, and raft keeps its last 5,000 entries in memory, whatever their size. A coordinator passed 2 GiB in 12 s.

**Fix.** It was mended by 6dab2e5. A list of patterns may take 64 KiB, a tenant pays for the bytes that its changes write, and a large write counts as one entry of the log for each 32 KiB.
Since [H2](#h2-a-transaction-that-was-too-large-was-repeated-for-ever), a suspend or a resume does not write a large spec at all.

**Tests.** `TestLargeWritesPushEarlierOnesOutOfTheLog` in `ledger/member`, and `TestAChangeOfStateDoesNotRewriteACrawlsPatterns`.

**Cost.** Longer lists of patterns get 422.

### S4: a tenant that edited its own crawls stopped others' commits

**How it showed.** While one tenant renamed six running crawls without pause, another's crawls on the same worker saved nothing for 25 s.
The same edits could hold up others' admission, the queue, and the adoption of a dead worker's crawls.

**Cause.** Those are decided many crawls at a time, in one transaction that depends on the head of each. One head that kept changing failed all of it, again and again.

**Fix.** After two conflicts, each crawl gets a transaction of its own (`ledger/contention.go`). A commit that meets four more is handed back
with `again`, so that the others' answer does not wait, and its worker sends it alone. In admission, a tenant whose batch meets conflicts gets a line of its own until that is empty.

**Tests.** `TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersCommit` and `TestACrawlThatIsEditedWithoutPauseHoldsUpNoOthersStart` in `internal/ledger`,
and `TestACommitThatIsHandedBackIsSentAgainAlone` in `worker/ship`.

**Cost.** Nothing without conflicts. Beside such a tenant a commit takes about 100 ms longer. `CommitResult` has a new field.

**Checked independently.** The diff was read, and the resend's test failed with the resend taken out.

### ledger 6: more crawls were shown as running than max_running allows

**How it showed.** The check of the promises saw seven of a tenant's crawls running where two may, while the witness was behind. The sites never saw too many.

**Cause.** A crawl gave up its place when it finished in the ledger, but is shown as running until the store has witnessed that.

**Fix.** It keeps its place until then (`State.hiddenStops`), with its tenant and in the cluster.

**Test.** `TestACrawlKeepsItsPlaceUntilItIsShownAsFinished`.

**Cost.** A queued crawl starts one upload of the witness later.
