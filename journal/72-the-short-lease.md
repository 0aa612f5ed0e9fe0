# 72. A lease of 1.5 s, kept by beats

## The problem
A lost worker's crawls saved again after 4.1 to 4.4 s, and after 6 s if the leader went with it. The aim is 3 s. A recovery is the lease, a rest, a fetch and a commit, so the lease had to fall to about 1.5 s.
A restore waits for the same lease, and missed the promise of starts by it. [We had rejected](07-leases.md#a-later-fix-a-restarted-worker-ends-its-predecessors-lease) a shorter one, since an election would abort every open request.

## The options
| option | result |
|---|---|
| A prototype with 1.2 s, in which each worker beats at every coordinator five times a second | Recovery in 2.4 to 2.5 s. But 39 healthy workers lost their leases when CPU was short, and 300 workers would make 4,500 more calls a second |
| Two lengths, by crawl: quick crawls move early, and slow ones keep their requests | Not built. A new leader's gate would have to know, for each host, which kind had it |
| The long lease for every worker that lends | Not built. It leaves loans alone, but a rack's few giants would hold up all their neighbours |
| **1.5 s, with beats only when a renewal is late, and 3 s for a worker that says it is strained** | Chosen |

## The design
- **The old rule stays.** No request is open 3 s after the last renewal, and none begins after 2 s. A lease that is silent for that long ends as before, without a question.
- **The early end needs a majority's word** that it has heard no beat for 1.5 s, and that most workers are renewing. A beat needs no leader and no write, so an election cuts nothing. `ledger/beats.go` has the argument.
- **A healthy worker sends no beat**, unless it lends. A loan is what is left of the holder's lease, so a lender tops that up twice a second.
- **Strain is the worker's own word**, and stands for 30 s. It follows a timer or a beat that is 150 ms late, a slow exchange with a borrower, or a wait of 25 ms for busy cores. The leader's patience of up to 12 s applies as before.
- **What the store has not witnessed gets neither beats nor the long lease.** So a restore waits only 1.5 s for the leases that it may lack.
- **A crawl whose requests take over 0.6 s still waits 3 s for its hosts.** A frozen worker hangs up on nobody, and most freezes are short.

## The numbers
`lab run recovery --seed N --set groups.steady.site.kb=4`, on two cores of a shared machine. Each figure is p99, in seconds. The last row is [an earlier release's](22-how-we-test.md#the-time-to-recover).

| seed | a rack | a frozen worker | a rack with the leader | |
|---|---|---|---|---|
| 1 | 2.76 | 2.93 | 4.03 | before a freeze ceased to count as strain |
| 2 | 2.85 | 2.95 | 2.73 | |
| 3 | 10.46 | 4.54 | 4.18 | Other tests shared the cores. The times are those of the longer leases, which starved workers ask for |
| 4 | 3.94 | 4.65 | 3.94 | likewise |
| 5 | 2.58 | 2.61 | 2.53 | |
| 6 | 2.75 | 3.14 | 2.87 | |
| 3 s, without beats | 4.1 to 4.3 | 4.2 | 6.3 | |

It costs no CPU that we could measure. `lab run bench --set cluster.workers=3 --set duration=35s --set 'faults=[]' --set groups.small.per_minute=120`, with seeds 1 to 3 in turn on the same busy cores,
gave 583, 480 and 606 pages per CPU-second at 06fa25e, and 590, 562 and 672 at f1f7e72. No request was aborted after the warm-up in any. It has not met 1,000 workers, or a rack of 500 crawls.

## How it is tested
`TestNoRequestOutlastsALeaseThatLivesOnBeats` lets a holder renew nothing, while its beats and the leader's questions reach changing parts of the coordinators.
It fails in 3 of 16 seeds if one answer prolongs a permit, and in 3 of 16 if one coordinator's word ends a lease. All other seeded faults now run with the short lease.

## Wrong guesses
- That test first passed with both bugs planted. It dropped only the replies, so the holder's renewals still arrived.
- A worker that had been frozen took that for strain, and was killed ten seconds later with the long lease: 4.0 s at p99. A thawed borrower also strained its holders, so that in a storm many workers had the long lease. A delay of over a second now counts for nothing.

## The price
A quick worker that stalls for a second without warning loses its lease, where it had 2.5 s. On cores that are short, recovery takes as long as it did.

## Checked independently
A review found no flaw in the argument for beats. But the lease of 9 s for a starved worker breaks an assumption of the gate: that putting old disks back outlasts any lease, so that their inventory can be trusted.
In `TestOldDisksGiveAwayNoHostThatAStarvedWorkerIsAsking` two workers ask one host for 5 s. It is a known bug. The first gate after a restart could give out no host until it has heard every starved worker. Then each restart that meets a lost one would delay all starts by up to 9 s.

Two older tests have easier cases than before. Those of recovery and `TestCrawlOfADeadSeedEndsOnAnIdleCluster` now run with a collector's grace of a minute, where they drew 0 or 5 s; the default is 90 s. And the leader is now lost 20 ms after the holder, not with it, while that test's bound fell from 7 s to 3 s.
