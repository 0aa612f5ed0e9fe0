# 22. Judging from outside, and faults on a simulated clock

Two kinds of test carry the promises. The *lab* runs real processes and judges them only by what clients and sites saw. The *seeded fault tests* run whole clusters in one process, on a simulated clock, through thousands of faults.
Bugs are planted in both, to show that they would notice. What neither showed is in [a later file](28-a-lab-web-like-the-real-one.md): they tested the web that we had made up.

## The lab
The promises are about what users and sites see, so the lab judges by their records alone. It imports none of
the system's code, and a test keeps it so. Three problems shaped it.

### How does the audit know what should be in an archive?
It must work for sites of 80 million URLs, served from several machines.

- *Configure the servers with a list of sites.* Every machine would need the same list before each run. Not built.
- *Put the description in the host's name* (`www-p200-l20.news.test`). Chosen. Servers need no configuration,
  a URL is eight bytes in the log, and the audit works out a page's links from its name without parsing HTML.

Links back to pages "already seen" could have gone to a page's ancestors, which are certainly known. But then a
small cache of recent URLs would answer nearly every seen-check, and flatter the frontier. They go to any
earlier page. The price is that a URL's depth depends on the order of the crawl, so the lab puts `max_depth`
out of reach on these sites and does not test it.

To check bodies, the audit could generate each page again. That proves that the bytes belong to the URL, but
not *which fetch* was saved. So each response carries a receipt: its line in the site's log and a hash of its body.
That one link gives the checks that matter most after a fault:

- a record under an old lease, for a request served after its successor was seen;
- a count that was higher than the number of archived pages that had been served by then. This catches an
  acknowledgement before the upload even when refetching makes up the number before the next poll;
- a request for a page that was known to be saved.

### How can politeness be judged without a tolerance?
A tolerance big enough for a busy test machine would hide a rest that is a few milliseconds short. Instead the
server errs on one side only: it takes a request's start after reading it, and its end *before* writing the last
byte. The logged interval lies inside the client's, so a slow server can only make a crawler look more polite,
and a rest that is short by a millisecond is a breach. `net/http` cannot say when the last byte is about to leave,
nor send broken HTTP, so the server speaks HTTP itself.

A request that the client gives up is the exception: the server learns of that late. Those get 250 ms. The server
reads the clock and then peeks at the socket, so a request that it logs as complete is one that the client stayed for.

### Is the lab cheap enough not to be the bottleneck?
| | measured | command |
|---|---|---|
| the standard page | 30,105 bytes, gzip 4.66 times, 50 links, 10.0% new | `go test ./lab/web -run StandardPage -v` |
| serving it | 23.7 µs of CPU, the benchmark's client included | `go test ./lab/web -run '^$' -bench . -cpu 1` |
| auditing one crawl of a million pages | 2.5 s; crawls are audited in parallel | `go test ./lab/audit -run '^$' -bench .` |

One run each, on a busy 32-core machine.

### What went wrong
A run passed, and its record, read back from disk, broke politeness 217 times. A patch had set the delay to
zero, the lab kept that as a pointer to zero, and gob saves such a pointer as none. The end-to-end test that judges
the saved record again found it, and stays.

`TestEachBrokenPromiseIsCaught` doctors a flawless record in one way at a time, and demands the right complaint for
each. `TestWhatTheContractAllowsPasses` does the opposite.

### A later change: one command for the whole check
Each independent check was put together by hand, with a throwaway client for schedules, webhooks, revisits and retries, so repeating one after a fix took hours.
We could have kept that client beside the lab. We made those features crawls of the lab's plan instead: a retry or a scheduled run then meets every other check, on any site and under any fault.

On separate machines, faults had been made by remote commands. Now each machine draws the same plan from the seed and does its own part, and the audit reads the plan.
That needs only clocks that agree, and anyone can rehearse it in network namespaces. It cannot aim at one crawl's holder, and it cannot cut the power.

The mix paid at once. With DNS, a host that had been slowed to more than 3 s between requests was never asked again, and a retry of a seed list silently skipped what lay behind a redirect.
The first had passed every test of trouble, because those reach their sites by `--connect-to`. Our first guess was the rule for last tries, and our first reproduction, without DNS, did not hang.
So the mixed workloads all use DNS, and `lab/check.sh` turns it on for several older ones.

## Seeded faults on whole clusters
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

### What they found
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

### Where the tests were wrong
Three checks were replaced after they had failed.

- The model of a head took a rejection for proof that the commit had not landed (2 of 300 storms). A coordinator repeats
  a transaction whose answer it lost, and may then reject what has landed; the worker only drops its memory. A rejection
  still counts as proof unless the ledger had a fault during the call (57734a3).
- The bound of 120 calls a second, meant to find retries, counted answered calls to the gate (133, 18 s after the fault
  had ended), and later a seal's first reads (281, 45 s after). It now leaves out only those two (57734a3, e19b931).

Checked independently, all three had given up more than they had to, and were [tightened](../lab/reports/01-first-check.md).

### Would they notice?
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

There are now 34 bugs, and all were caught at cd44cd3 or 5e05570. With 24 seeds, 31 showed. One needed [a new scenario](02-packs-and-sealing.md#a-later-fix-repacking-slow-crawls), and two
the usual 400 seeds: no fence (6 runs), and a successor that forgets the borrowers (627, where it once took 28, so it is only weakly guarded).

### Found later: a large page that a borrower cannot store
One of about 7,250 runs (`TestCrawlsFinishWhileAGreyFailureLasts`, seed 40) left a crawl one page short for ten minutes. A borrower had fetched a page of over
1 MiB just as its calls to the store began to hang. Small pages end the loan after 15 s of that, but a large one is uploaded by itself, and that was tried for ever, while
the exchanges kept the loan alive. Such an upload now has 15 s too, beyond what its size may need. The seed passed twelve more times without the fix, so
`TestBorrowerThatCannotStoreALargePageGivesTheLoanUp` makes the case directly.

### Limits
- Frozen workers and skewed clocks cannot be simulated here. Neither can etcd itself.
- A worker is blamed only while most others are well. If half of them cannot reach the leader, a new gate waits.
- A worker whose reads are garbled for ever keeps the partitions that it cannot load.
- A fault that garbles the same bytes each time looks like damage, and pauses the crawl.
- Users here never change a crawl's politeness, and never delete a crawl.

## Tests that failed by chance
`go test ./...` had failed now and then, each time for a real reason. So every package's test binary was run over and over, with 1 to 32
threads, and with several binaries pinned to the same two cores:

    go test -c -o /tmp/fetch.test ./internal/fetch
    cd internal/fetch && while GOMAXPROCS=4 taskset -c 0,1 /tmp/fetch.test; do :; done

Two failures were known already: [a port that was taken](#ports-that-the-user-chose-had-no-token), and
[two culprits](14-crawls-that-kill-workers.md#a-later-fix-several-culprits). Both were defects of the system.

### A cancelled fetch could end before its socket was closed
`TestARequestThatIsGivenUpIsNotLeftForTheSystemToDeliver` failed in 2 of 51 runs: the site got the whole megabyte of a cancelled request.

The first guess was a wrong test, since the system may grow a receive buffer that far. With a fixed buffer it still failed, and only ever
when cancelled, never when timed out. Cancelling closes the socket on another goroutine. That wakes the fetch, which closes it too, but a
second `Close` returns at once. If the first then lost its core, the fetch ended, and its host could pass on, with the request still being sent.
The second now waits for the first. None of 7,500 runs failed afterwards, and `TestACancelledFetchEndsOnlyOnceItsSocketIsClosed` fails
every time without the change.

### A test that looked twice
The long `TestSiteThatHasItsHolderKilled` failed once in about 100 runs, and its message was not kept. It saw the culprit in quarantine after
15 s of peace, and then asked again in order to assert that. The quarantine lasts 12 to 18 s, so it can end in between. That is the likely
cause, not a proven one. It now asserts on the reading that it has.

### A test that did not wait for its premise
`TestTermInheritsTheInventoryOfTheOneJustBeforeIt` failed in 80 of 3,000 runs with `-cpu 4`. A new leader inherits only if it saw a pulse of
the old one. The first pulse can come before a coordinator has loaded the ledger, the second comes after 100 ms, and the test changed
leaders after 50. The system was right to inherit nothing. The test now lets a simulated second pass, and asserts the same.

### A restart beside tests that start processes
`TestAClientOutlivesItsMembersIdentity` hung once in about 30 runs of its package. The stacks showed two members where there should be three:
one `Start` had failed, and the test waited for the other, which needs it, before it looked at the error. So the error itself was lost.
Beside goroutines that start processes, a like restart failed with "file already locked" in 1 of 32 runs: a child keeps a copy of
the lock until it executes. A coordinator starts no processes, so only tests can meet this. Those that restart a member inside the test's
process now run before the parallel ones, and a failed `Start` is reported at once.

### A planted bug that did not act
`TestAuditCatchesPlantedBugs/no_fence` failed once in the last check: the audit passed a program without fencing. A print in the planted commit showed why. A worker that
freezes just after a commit has nothing left to commit when it wakes, so the bug never acts, and the audit is right. With the freeze moved through a second in steps of 11 ms,
that happened in 6 runs of 90, and the audit caught the other 84. The planted program now waits 250 ms between a cut and its commit, so it always has pages in hand: 90 of 90.
The workload and the assertion are as they were.

### Two that remain unexplained or unmended
`TestALargeTransactionFits` once met etcd's own timeout of 6 s. That was at a low priority, on a machine with a load of 100 on 32 cores, where
the test took 16 s instead of its usual 0.3. It passed 300 runs afterwards, and is unchanged. Tests with a real etcd cannot pass at any slowness.

`lab/e2e` failed in 1 of 16 runs, while its two cores were also running loops that start processes without pause. Its output was
deleted unread, so neither the test nor the cause is known. Six runs on two cores afterwards passed.

### Twenty runs on two cores
At 9689948 we ran `go test ./...` once on each of twenty VMs of two cores. One test failed in one of them. Four more had failed at other times, and their output was mostly lost. Waiting for such
a failure takes hours, so we ran many copies of each test on one or two cores, with a print at every place where work is dropped.

| test | cause | before | after |
|---|---|---|---|
| `upgrade in turn` | **The system.** A worker that got SIGTERM while its last renewal was 3 s old gave up its hand-over at once. It now uses its 15 s, also when the coordinators are gone for good | 3 pages fetched twice, in 1 of 40 runs | `TestWorkerThatIsStoppedWhileTheLedgerStallsStillHandsOver` makes the case |
| `TestTheLeadGoesFromASlowDiskOnlyToAFasterOne` | The test's slow disk was a pipe that a reader opened now and then, and no model of a disk on a busy core. Each sync now sleeps | 59 of 60 fail, twelve on a core | 0 of 60 |
| `on other workers` | While its borrowers were late, a holder of two slots began four long downloads, and rightly aborted one. The test's workers now have one slot | 16 of 18, beside 24 busy loops | 0 of 18 |
| `retries` | Nine of the site's eleven pages are bad. With slow answers more than five failed in a row, so the host was not well, and its URLs got more tries. The pages now lie on two hosts | 25 of 150 on simulated time, with answers of 0.1 s | 0 of 2,000, up to 2 s |
| `TestTooFewRenderersCostACrawlBoundedMemoryAndNoSpeed` | It counted steps that ended whenever the frontier's background work was late. It now waits for that | 1 of the 20 | the same count in 60 of 60 |

For `retries` we first changed the system, so that a page which had failed before did not count among the five. That cut the cases of more than three tries from 85 to 30 of 600. But under a slow rate limit
374 tiny crawls of 1,000 then lacked pages, against 348. A page matters more than a try, so we left the rule.

**What remains is the machine.** With sixteen copies of `upgrade in turn` on two cores, 9 of 192 runs fetched one page twice, and one did not get its voters within 45 s. In all nine a renewal was over 2.85 s late, so the
worker cut an open request, as it must. The 503s that we saw came with such stalls too, and 160 runs of `the operator's token` had none. The one failure whose log we had kept, of two pages, shows neither a hand-over
that was given up nor an error, so its cause is not proven. A late renewal left no line in the log then, and now does.

Wrong guesses: that the slicer had aborted those two requests (a site that stalled for up to 1.5 s did not make it), and that the test starved its nodes by starting `ledger status` fifty times a second (a pause
changed nothing; 48 coordinators simply need more than two cores). The test did waste 22 s of a busy machine on joining 20,000 strings with `+=`.

## Local clusters, for people and for tests

### What `fairshare up` owes to the next run
`up` exists so that people can kill things, itself included.

**If it is killed, its nodes live on,** since a supervisor's death should not be an outage. The next `up` then finds the
ports taken. A pid from a file may by then be another program's, and reading `/proc` works only on Linux. Each node
inherits a locked descriptor of its own pid file instead: the lock is held exactly as long as that process lives, so a
locked file names a process that is ours to end. Nodes that someone started by hand from `argv` are not covered.

**After a crash the dead workers' leases are still listed,** under the same names, and would pass for a ready cluster. If
`up` sees any before it starts its workers, it waits one and a half lease times.

**Process groups.** Ctrl-C signals the whole foreground group, which would stop the coordinators while workers still need
them to drain. Groups of their own would instead let nodes escape a script that kills `up`'s group. So they get their
own only when `up` is in a terminal's foreground.

### Starting many workers
    taskset -c 0-3 fairshare up --data /tmp/c --workers 1000 --racks 10     # time until cluster.json appears

| workers | cores | started | ready after | stopped after |
|---|---|---|---|---|
| 300 | 6 | at once | 1.8 s | 0.3 s |
| 1,000 | 4 | at once | 28 s, 21 s | 1.5 s (first run) |
| 1,000 | 4 | 50 at a time (592dd1d) | not within 50 s, twice | |

The machine had other work. With 1,000 workers the supervisor itself took 70 MB and 2 s of CPU.

**Wrong guess:** the coordinator answered 503 while 1,000 workers started, so we took it for a stampede and started them in
batches. That was worse: hundreds of workers logged trouble with their leases. Most likely four cores simply cannot carry
the heartbeats of 1,000 idle workers and their coordinator; we did not profile it. Batches were removed.

### A free port that was not free
A test once failed with "address already in use". Five places in the tree picked a random port, listened on it to
see that it was free, closed it, and gave it to a node.

The obvious suspect was two tests picking the same port. That can happen, but there is a likelier way: a process that
forks while the trial listener is open gives its child a copy, which lives until the child executes. Beside two
goroutines that start processes, 30, 40 and 31 of 2,000 ports were taken when their owner came to bind them. Which of
the two caused the one failure is not known.

`internal/ports` now serves all five. It holds the UDP port of the same number as a token for as long as the cluster
lives, which also covers a coordinator that is down for a while. And it passes over a port that still accepts a
connection after the trial. None of 6,000 then failed (`go test ./internal/ports -count 3`).

Lock files would do as tokens, but need a folder that all users share. Handing open listeners to the nodes would close
the gap entirely, but a node must also start from its bare command line. A program that picks the same port by other
means can still take it.

### Ports that the user chose had no token
`TestNodesOfAKilledUpDoNotWedgeTheNext` later failed once with the same words, beside three other suites. The token dies with a killed
`up`, and the next one, given the same address, took none. It ended the old nodes, found the ports free, and started its own
some 60 ms later. In between, any `up --listen 127.0.0.1:0` or `fairshare crawl` could reserve them. That fits the log: the first port
was free, and the second was taken for all three tries. Which neighbour it was is not known.

Now `up` takes the tokens first, and ends the old nodes afterwards. `TestPortsPassFromAKilledUpToTheNextWithoutAGap` has a neighbour
that tries the port every millisecond: it got in 20 times of 20 before, and 0 of 20 after. Only ports from 10,000 to 15,999 get a token,
since no others are ever drawn.

A wrong guess was that the killed nodes' sockets outlive their locks, or linger (Go listens with multipath TCP). In 3,900 kills of a small
server with connections open, a port that was free once the lock was free was always still free 30 ms later.
