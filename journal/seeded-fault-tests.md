# Seeded faults on whole clusters, and what they found

A run on real processes meets a few dozen faults in ten minutes, and almost none of them between two particular steps.
`internal/faulttest` runs the real workers and coordinators in one process on a simulated clock: three coordinators,
three to five workers of two to four slots, seven users, and a web of pipes. A run costs about a second of CPU. Memory is
often 24 or 96 KB, so frontiers spill, and garbage is collected every 3 or 5 s, mostly with no grace.

    go test ./internal/faulttest                                    # 24 storms, 20 other runs
    FAIRSHARE_SEEDS=1000 go test ./internal/faulttest -timeout 2h   # 4 minutes on 8 cores

| test | runs | what strikes | what is asked, beyond the contract |
|---|---|---|---|
| storm | 1,000 | 5 to 25 of 26 kinds of fault in 45 s | all crawls finish afterwards |
| timid crawls | 250 | cuts, crashes and elections, on slow sites | the same |
| outage | 250 | the ledger, the leader or the store, for 4 to 30 s | no lease or partition is lost; retries are bounded |
| grey failure | 250 | one that never ends | all crawls finish while it lasts |

At 89d858d all 1,750 passed, with 1.44 million requests and 369,000 results from borrowers, and again at 6cb39d6.

**A seed is not a replay.** It fixes the workload and the plan of faults. Go still orders the goroutines that wake at
one instant, and the nodes draw their own random numbers. Making that repeatable would take a scheduler of our own under
all the real code. Instead a failure leaves a trace of every fault, assignment, commit and request. Outage seeds 3 and 4
passed in the first run and failed in the second, on the same code.

## What they found

No run lost or doubled a page. Every defect was a crawl that stopped, or a worker that was blamed.

| defect | seen in | mended by |
|---|---|---|
| Reads garbled for 2.5 s paused a sound crawl as damaged | 14 of 300 storms | damage must read the same each time (fa44157) |
| A worker that could not reach the leader, or heard no replies, kept its lease and its hosts for good | 3 of the first 8 grey runs | the leader dismisses it (ecca9d6) |
| A worker without a store could not load a partition, so it uploaded nothing and reported nothing | 1 of those 8 | reads count too (64858be) |
| An outage of the store cost the busy workers their partitions: idle ones passed for proof that it worked, and a stuck probe hid its return | 9 of 75 outages | the leader tries the store itself; probes overlap |
| A holder that had been replaced found its objects collected, and logged the crawl as damaged | 1 of 150 timid runs | the ledger's answer decides (89d858d) |

Reading the code found four more, which no seed had shown. Each has a test of its own.

- A late copy of a loan's first request opened the loan again after it had ended, and its old results were then taken
  for the new one's (9fa971b).
- An abandoned commit and the same crawl's next could share a call, which the ledger refuses for every crawl in it.
- With a ledger slower than 500 ms, each change of coordinator cancelled the commits, so none was ever answered.
- A frontier that had lost only uncommitted state paused its crawl.

### Who decides that a worker is out of touch?

It could give up its own lease when the leader stays silent. But one that hears no replies cannot tell that from an
outage, and if it is the leader that cannot be reached, all workers would leave at once. The leader can see whether most
others are well, so it decides, after 5 s. It cannot delete the lease, which was promised for 3 s and may have requests
open. It marks it so that nothing renews it, and the reaper does the rest. The worker's next lease takes no partitions
until the leader answers.

## Where the tests were wrong

Three checks were replaced after they had failed.

- The model of a head took a rejection for proof that the commit had not landed (2 of 300 storms). A coordinator repeats
  a transaction whose answer it lost, and may then reject what has landed; the worker only drops its memory. A rejection
  still counts as proof unless the ledger had a fault during the call (57734a3).
- The bound of 120 calls a second, meant to find retries, counted answered calls to the gate (133, 18 s after the fault
  had ended), and later a seal's first reads (281, 45 s after). It now leaves out only those two (57734a3, e19b931).

Checked independently, all three had given up more than they had to, and were [tightened](checked-independently.md).

## Would they notice?

`planted_test.go` compiles each bug in with `go test -overlay`, and stops at the first breach.

    FAIRSHARE_PLANT=1 go test ./internal/faulttest -run Planted -v -timeout 2h   # 6 minutes on 6 cores

| what showed it | bugs (runs until then, in two trials) |
|---|---|
| a history is not linearizable | no fence (204, 217); stale reads (17, 20); leases expire early (103, 1) |
| a crawl is paused, or its archive can never be sealed | commit before upload (6, 4); an unacknowledged upload is trusted (15, 326); a borrower reports before storing (117, 115); no floor (3, 4); the collector forgets the frontier (6, 1) |
| the archive or the counts | links committed after their page (1, 4); records of an expired loan (45, 3); a late commit takes the head back (207, 314); `max_pages` not reserved (1, 101); a seal deletes its own file (26, 6); no checksums (198, 299) |
| the sites' log | a worker outlasts its lease (84, 11); a borrower its loan (**missed**, 103); a new gate does not relearn (485, 19) |
| evictions, calls, a stuck crawl | the reaper counts an outage (5, 102); no back-off (105, 103); no dismissal (12, 8) |

The counts include runs of all four tests, in whatever order they were scheduled. The first trial missed a borrower that
ignores the end of its loan: its requests were over before the holder lent the host again. The test with slow sites was
added for that. Several bugs need hundreds of runs, so the default 44 are no substitute for the full run.

There are now 34 bugs, and all were caught at cd44cd3 or 5e05570. With 24 seeds, 31 showed. One needed [a new scenario](repacking.md#checked-independently), and two
the usual 400 seeds: no fence (6 runs), and a successor that forgets the borrowers (627, where it once took 28, so it is only weakly guarded).

## What stays

- Frozen workers and skewed clocks cannot be simulated here. Neither can etcd itself.
- A worker is blamed only while most others are well. If half of them cannot reach the leader, a new gate waits.
- A worker whose reads are garbled for ever keeps the partitions that it cannot load.
- A fault that garbles the same bytes each time looks like damage, and pauses the crawl.
- Users here never change a crawl's politeness, and never delete a crawl.

## Found later: a large page that a borrower cannot store
One of about 7,250 runs (`TestCrawlsFinishWhileAGreyFailureLasts`, seed 40) left a crawl one page short for ten minutes. A borrower had fetched a page of over
1 MiB just as its calls to the store began to hang. Small pages end the loan after 15 s of that, but a large one is uploaded by itself, and that was tried for ever, while
the exchanges kept the loan alive. Such an upload now has 15 s too, beyond what its size may need. The seed passed twelve more times without the fix, so
`TestBorrowerThatCannotStoreALargePageGivesTheLoanUp` makes the case directly.
