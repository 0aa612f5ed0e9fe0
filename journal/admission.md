# Any coordinator admits, and limits are still exact

## The problem
A crawl's start is the number that matters most, so admission should be one transaction at whichever
coordinator got the POST, naming the holder too. But `max_running` must be exact while three coordinators
admit at once, 300 crawls in a second.

## Options
1. **Ask the leader.** Not built: no crawl could start during a change of leader until the new one had
   taken up its term, and every start would pay a further hop.
2. **A key that each admission depends on and rewrites.** Exact, but any two concurrent batches conflict,
   however far away the limit is.
3. **The same key, with slack.** A coordinator admits up to 32 crawls in one transaction, which writes the
   key once. So the key's *version* bounds how many crawls others have admitted unseen. With room left for
   n more batches, the condition is that the version has grown by at most n. Near the limit n is zero, and
   this is option 2. There is one key for the cluster and one for each tenant. The counts themselves
   come from the mirror's indexes, so a crawl that ends writes no shared key, and no counter can drift.

## Measured
A burst of 300 through three coordinators, far below the limit.

| | real etcd on loopback and tmpfs: POST to assignment, p50 / p99 | simulated, up to 10 ms each way: time to admit, p50 / p99 | conflicts, simulated |
|---|---|---|---|
| 2, strict | 3.9 / 13 ms | 59 to 63 / 199 to 230 ms | 169 |
| **3, slack** | 3.6 / 14 ms | 36 to 37 / 55 to 60 ms | 0 |

The real figures are one run each of `BenchmarkDesignTarget` (see `mirror-and-group-commit.md`). The
simulated ones come from the burst of `TestBurstFarFromTheLimitsHasNoConflicts`, which prints the conflicts;
its calls were timed in three runs each. For option 2:

    sed -i 's|acc.room/admissionBatch|0|; s|a.room/admissionBatch|0|' internal/ledger/admission.go

We expected a storm of conflicts from option 2 everywhere. On loopback it makes no difference. It
appears once the ledger takes as long as it would across zones or on a slow disk, and then uses most
of the 250 ms that a start may take. The slack is two divisions, so we keep it.
`TestLimitsAreExactAmongCoordinators` holds it to exact counts, and fails if the slack is too wide.

## The rest of admission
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
