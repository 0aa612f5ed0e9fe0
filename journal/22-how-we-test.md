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

Checked independently, all three had given up more than they had to, and were tightened (`git show a22cef2:lab/reports/01-first-check.md`).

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
At 9689948† we ran `go test ./...` once on each of twenty VMs of two cores. One test failed in one of them. Four more had failed at other times, and their output was mostly lost. Waiting for such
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

## Bugs that were found later

### P6: tests and workloads passed while a promise broke

Some had bars below the promised 90%, and no workload could fail on starts among faults.

| where | before | now |
|---|---|---|
| `TestNobodyKeepsAHostFromOthers`, out of slots | 75% | 90%, after [a fix](30-turns-and-addresses.md#p1-shares-under-90-at-shared-hosts-and-for-a-giant-whose-holder-is-cut-off) |
| `TestLongDownloadsLeavePartOfAnAddressToOtherTenants` | 85% | 90% |
| the mixes of delays, and rushes with slow messages | benchmarks without a bar | two tests at 90%, expected to fail (P1) |
| starts beside a worker that reaches no site | no test | `TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite`, expected to fail (P2) |
| `lab run shared-host` | 85% of the turns in 80 s | the same, and `shared-host-long` holds five minutes to 90%. In the 80 s, with both faults, the worst crawl had 87.8% |
| `lab run starts-in-faults` | no bar | 2 s at p99, by `judge.starts_in_faults`. Its client now hedges, as the API's guide advises |
| `lab run outages`, `mixed-storm` and `failing-parts` | no bar | 90%, expected to fail (P2), by `judge.known` |
| `lab run repacked` and `overlapping-faults` | no bar | the same. On a machine that was short of CPU, their giants had 71% and 45% |

`TestDelaysThatDoNotFitCostBothCrawlsAlike` keeps 84%, since 85.4% is proved to be the best for its mix.
`orders-in-faults` can have no such bar, since the audit finds no crawl in it to judge over five minutes.
`shared-host` keeps the 85% that it always had, since 90% of 80 s is not what is promised. Checked independently, its worst crawl (87.6%) had a turn every 6 s, so one turn was 8% of its due.
One came 0.4 s before the window, the next was due just after it, and a killed worker cut another short. In five minutes a turn is 2%.
The lab counts seconds without a quorum against shares, so its marked workloads ask for more than the promise does.

#### The time to recover
**How it showed.** The audit measured recovery, but no workload could fail on it. Its figure was also wrong, by up to 436 s (`git show a22cef2:lab/reports/05-separate-vms.md`), for a holder that outlasted a fault and lost its crawl later.

**Fix.** `judge.recovery` is the time within which 99 in 100 of the crawls that a fault hit must save again. Each fault is judged by itself, and a run in which no fault hit a holder fails.
A page that the same holder asked for over a second after the fault now ends a recovery too. The five promises name no time, so the bars are [the aims](../docs/results.md#starts-and-recoveries-through-faults): 3 s for a lost rack, and 7 s if the leader goes with it.

| where | bar | measured |
|---|---|---|
| `lab run recovery`, which is new, and part of `lab/check.sh` | 7 s | With seeds 1 and 2, on four cores of a busy machine: 4.1 and 4.3 s for a rack, 4.2 s for a frozen worker, and 6.3 s for a rack with the leader |
| `lab run rack` | 3 s, expected to fail, by `judge.known` | It was not run again. [Earlier runs](38-stalls-through-faults.md#a-lost-rack-the-aim-of-3-s-is-missed) missed the aim |
| `TestACrawlSavesAgainWithinSevenSecondsOfLosingItsHolderWithTheLeader`, on simulated time | 7 s | It passes |
| `TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder`, likewise | 3 s, expected to fail | About 3.8 s |

**Tests** of the judge: `TestRecoveryIsHeldToItsBar`, `TestOneCrawlInAHundredMayRecoverLateFromEachFault` and `TestAHolderThatOutlastsAFaultHasRecoveredWhenItSavesAgain` in `lab/audit`.

Checked independently, those tests fail with the judge, or the change to the figure, undone. No bar was loosened. The figure is the same for a holder that is killed, or frozen until it is replaced, since such a holder asks for nothing.
One that saves a page over a second into a slower fault, and only then loses the crawl, counts as recovered at that page. No workload with the bar has such a fault.
In 300 simulated runs each, a crawl saved again after 5.4 to 6.0 s with the leader lost, and after 3.2 to 4.2 s without. `lab run recovery` passed with seed 3, at 6.04 s for its worst fault.

**Still open.** The aim of 3 s is missed. That would take a lease of about 1.7 s, with which an election could abort every open request.

### T1: the dashboard's tests read Chromium's empty file

**How it showed.** `TestLibrarianArchivesASiteByKeyboard` failed with a bare `EOF`, in about one run of 87 on busy cores.

**The cause** was in the tests. To finish a download, Chromium makes an empty file under the final name, and then renames the whole download over it.
The test read the file as soon as it existed. `TestLibrarianRetriesACrawlAndRepeatsIt` had the same wait.

**The fix.** All of the package's downloads now go through `tab.downloaded`, which waits for a file that is not empty. The rename is atomic, so such a file is whole,
and its content is then judged once. The wait in `TestContractOfTheDashboard` compares the content, and was safe.

**What shows it.** With Chromium's renames delayed, the tests fail without the fix and pass with it. Put a `chromium` first on the `PATH` that runs
`strace -f --seccomp-bpf -o /dev/null -e trace=rename -e inject=rename:delay_enter=60ms /usr/bin/chromium "$@"`.

**The cost** is none.

### T3: tests that failed by chance

**One 503 was fatal.** When the disk stalled or the cores were swamped, a coordinator answered 503, as it should, and many clauses of `lab/e2e` failed at once.
- Helpers that only wait for something (`job.until`, `job.saves`, `job.sealed`, and the reads of `TestPoison`) now ask again after a well-formed 503, through `user.poll`. Every other call still fails on one.
- The stalls were mostly of the tests' own making. The package now links the program once, and not thirty times beside running clusters. Planted bugs compile at a low priority.
- `.ci/run` builds everything first, and keeps the tests' files in memory if there is enough. It then runs three lanes, each on cores of its own and with its own Ceph: the clusters of `lab/e2e`,
  the other tests on a real clock, and the simulations. On fewer than 32 cores the lanes take turns.

**`TestContractOfSharing/turns by weight`** once counted 308 of 1,024 requests where 204 to 307 were allowed. In 32 runs on two swamped cores the count was 221 to 281, and the same crawl's part of the host's *time*
was 248 to 281. The gate divides time, in turns of up to 32 requests, and the window held only eight of that crawl's turns. The test now watches 3,072 requests, and allows 15% rather than 20%.

**`TestPollsArePacedAndOtherReadsAreNot`** failed in 6 of 31,000 runs, because a barrier that had been asked for was still to come. It now waits for that.

**`TestSlowCrawlsKeepTheirPagesThroughMinutesOfRepacking`** reported a lost page for 3 of 300 new seeds. It had grown a site below a page that is not HTML, so no link led there. That page now stays a leaf.

**The tests of `internal/ledger/member`** twice ended with status 1 and no output. An etcd that gives up ends its process, and its log was discarded. Errors of an etcd within a test now go to standard error, and that [showed the cause](06-the-disk-guard.md#tests-3-a-process-with-a-ledger-ended-with-status-1-if-it-started-a-child-at-the-wrong-moment).

**`TestDamagedArchiveNeverLooksWhole`** suspended a crawl and then damaged its packs. A suspended crawl is sealed at once, so on a slow machine the download came from a sound file, and was rightly whole. The test now keeps the crawl from being sealed.

**`wasapi-client`** failed wherever `TMPDIR` had a longer name than `/tmp`, since the path of its socket grew too long. It now gets a short one.

**`TestLostAnswersMakeOneCrawl`** counted three lost answers, and not two, in 2 of 8 runs in which its process was stopped again and again. A call that takes over half a second is rightly begun at the next coordinator too.
The test's sound coordinator now answers only after two losses. That the next call goes straight to it is checked on a simulated clock, by `TestACallGoesWhereTheLastSucceeded`.

**The cost** is half a minute more for one clause, which runs beside the others.

**Checked independently.** `TestLostAnswersMakeOneCrawl` passed 40 times, and fails if each try has a new key. `TestACallGoesWhereTheLastSucceeded` passed 1,000 times, and fails if the client forgets who answered. Together they are as strict as the old test.

### e2e 3: two tests of real clusters depended on being on time

Both causes were in the tests.

#### A worker that was slow to die
**How it showed.** On swamped cores, `TestPoison/overflow is paused alone on 3` said that a known poison had killed another worker. That was seen again in 2 of 8 clusters that shared two busy cores. Four others there ran out of the test's 90 s.

**The cause.** A worker takes seconds to die of a stack overflow, and on such cores longer than its lease. The crawl then moves on, kills two other workers and a cell, and is paused, all before the first worker has exited.
The test counted the deaths at the pause, and laid the late one to the crawl's resumption.

**The fix.** The planted poison now logs each worker that it strikes. The test waits for those to die, allows no other death, and also allows no worker to be struck after the pause.

**What shows it.** With the first worker that is struck frozen until the pause, the old test failed 3 times of 3, and the new one passed 3 times of 3. It still fails if a resumed crawl is run outside a cell.

#### A rest that was noticed late
**How it showed.** It was found by reading. With 1.5 s of delay after the submission, `TestContractOfLongRests` gave up waiting until the rest ended.

**The cause.** It counted the requests 59 s after it had *noticed* the first. If it was a second late, the count included the request that ended the rest, and it then waited 45 s for one that was a minute away.

**The fix.** It counts halfway through the rest, and takes the rest's end from the time of the first request. The same delay now does no harm.

**The cost** is none.

#### Swamped cores
With two to three times CI's load on each core, other tests of `lab/e2e` ran out of their 45 s: clauses of `TestContractOfGateways`, `TestContractOfDetails` and `TestContractOfDamage`. Two of `TestContractOfUpgrading` got a 503 just after a restart.
None of that was seen at CI's own load, but its lane was saturated for over a minute. `.ci/run` now runs half as many of these tests at once, which takes about two minutes longer. No test's limits or workload changed.

**Checked independently.** Both tests are as strict as before. The five clauses of `TestPoison` that changed passed twice each, and the two that were tried failed when a pause forgot the crawl's strikes. `TestContractOfLongRests` passed 3 times of 3. No test of `lab/e2e` waits for another, so fewer at once cannot block any.

### e2e 4: a planted bug did not act if the crawls started late

**How it showed.** With every start delayed until 2 or 3 s after its worker's, the audit found nothing wrong with the program that commits links apart from their page. `TestAuditCatchesPlantedBugs` fails then.

**The cause** was in the planted bug. It put a page's links into the next commit. Only the first 24 pages of each site have new links, so only a fault in a crawl's first seconds lost any.
The freeze at 1.5 s had to come after a crawl's first commit, and the kill at 9.5 s found only leaves.

**The fix.** The links of all pages after the first 20 now wait until the queue is empty, which takes 12 s or more. So the kill finds them uncommitted. The workload and the assertion stay.
Holding back one early page's links was tried first. It lost nothing in 4 runs of 4, since later pages link back to earlier ones.

**What shows it.** With starts delayed until 0, 2, 3 and 4 s, the audit's "nothing lost" failed each time. Without the faults, the same program passed the audit.

**The cost** is none.

**Checked independently.** The test is as strict as before. In 3 runs of 3 the audit found 240 breaches of "nothing lost", where the old planted bug caused 460 and 480, and the program without a bug passed.
With the audit made blind to missing pages, the test failed. Without the faults the audit found nothing, so it is still the crash that loses the links.

### real 1: tests named a port that they had let go

**How it showed.** It was found by reading. Later `TestAnotherSecretIsToldFromNoAnswer`, still without the fix and beside other tests, got a handshake from the port of a server that it had stopped.

**The cause** was in the tests. To start pywb, they asked the system for a free port, closed it, and gave its number to a program that takes a second or more to bind it.
Meanwhile any test that asked for a free port could be given the same one, and the replay would then have gone to that test's server. Linux gave a closed port
to 22 of 140,000 later listeners, and one run of `.ci/run` starts pywb about a dozen times beside hundreds of them. Three other tests relied on a closed port for a shorter time.

**The fix.** The tests under `internal` take their ports from `sys/ports`, or use port 1 for an address that is dead. `lab/sites` may not import that package, so it keeps
a connection open at the port until pywb listens. Linux gave such a port to none of 140,000 listeners.

**The cost** is none.

### real 3: six more ways in which tests failed by chance

They were found by running each test many times on busy cores, also with a Go runtime that stalls goroutines at random locks and channel operations. All causes were in the tests.

| test | how it showed | cause | fix |
|---|---|---|---|
| `TestCrawlWhosePagesAreNotStoredStopsAloneUntilTheyAre` | one run in some thousands; 24 of 300 with stalls | A visit does not wait until its own page is charged. | Another visit's page fills the budget first. 600 of 600 pass with stalls. |
| `TestNoSlipOfAKeyMakesAPatternForEverything` | a 409, with stalls | An exclusion had ended the crawl that it changed next. | That change has a crawl of its own. |
| `TestADatabaseThatIsLockedForAWhileIsNotDamaged` | `file already locked`, beside a test that only forks | A child had a copy of the stopped member's lock. | It is not parallel. |
| `TestMembersHearEachOtherAgainAfterACut` | on starved cores | A member that was slow to answer was taken to have the identity 0. | It waits for all answers. |
| `TestALargeTransactionFits` | twice on starved cores | etcd's timeout ran out beside dozens of clusters. | It is not parallel. |
| most tests of `coordinator/server`, under the race detector | 503s, once on starved cores | Twelve clusters shared one thread. | `.ci/run` runs three at a time. With four, the 25th slowest test took 3 s and not 13, and the package no longer. |

**`TestWorkThatYieldsLetsAResponseBeRead`** failed in 6 of 300,000 runs on busy cores, and its cause was found later. Go's monitor thread looks at the network every 10 ms.
If the kernel stops that thread between finding the response and queueing its reader, no other poll can find the response, whatever `Yield` does. With that look taken out of the runtime, none of 300,000 runs failed.
With 2 ms of sleep put at that place, 15 of 5,000 did. So the test asked for what Go does not promise. It allowed no late round of 20, and now allows two of 1,000.
That catches a fault more often than before if it hits one round in 1,000 or more. With `runtime.Gosched` in the place of `Yield`, all 1,000 rounds are late.

Checked independently, with faults planted in `Yield` and 100 runs of each. The old test and the new both failed every time if it did nothing, only called `runtime.Gosched`, or did not wait for its pipe.
Only the new one caught a fault in every hundredth round. But only the old one caught a fault in a poller's first round, since that made just one round late.
So the 1,000 rounds are now those of 50 pollers, 20 each, and the test caught all five faults every time. Neither test notices if the last `runtime.Gosched` of `Yield` is taken out.
That last change was checked independently too. The test caught those five faults, and one in each poller's twentieth round, in 50 runs of 50. Without a fault it passed 1,500 times on two busy cores, and 300 times with the race detector.

**The cost** is none.

### tests 7: four chance failures, of which three were the system's

**Healthy, but 503 for every crawl.** Two clauses of `TestContractOfConvening` got a 503 once each, just after the coordinators had convened. The first guess was that a change could not be confirmed while one coordinator lagged. That was wrong.
Ten clusters on five cores, each convening in a loop, got a 503 after 9 of 314 convenings, and every one was `errUnwitnessed`. No crawl can be shown until the store has the epoch's first snapshot, and readers wait only 0.9 s for that.
But `/healthz` said 200 as soon as the epoch was open, and the guide gives that as the sign that a restore is done. It now waits for the snapshot, unless the store has failed a try. In the same loop, none of 394 convenings was then followed by a 503.
Having only the tests wait for longer would have left that 503 to operators. A coordinator that restarts alone is still healthy at once, and can answer 503 for a crawl if the store is slow just then.

**An index outlived its crawl.** `TestNoRevisitLosesItsOriginalAmidDeletionsAndFaults` once found an `.index.0` in a deleted crawl's folder. The crawl had been deleted while it was sealed, and the index landed after the purge.
The ledger told the worker that the file was useless, but the worker deleted only the file's own object. The rest waited an hour for the second purge. With every such upload delayed by 4 s, 12 of 40 seeds left an index.
With `Sealer.Discard`, none did. A seal that a fault cuts short discards nothing, so the folder is also listed again after 30 s. That costs one listing for each deletion; only its own test has shown it to be needed.

**A repeated key got 422 for a crawl that existed.** In one of those runs a thinned file was left for good, since a crawl that its client knew nothing of still needed it. The first try had made that crawl and got a 503. Its base was then deleted,
and the second try was refused, as the base was checked before the key. The key now counts first, for schedules too.

**A model dropped a URL.** `TestBehavesLikeTheObviousFrontier` stood still in 1 of 20 runs. It probes a host that it has postponed, and a host that need not wait can be back by then. The test threw away the URL that it took. It now checks and keeps it.
The same steps failed within seconds before, and then passed 5,000 times.

**Left as it is.** With those delayed uploads, seed 31 once ended with "no crawl has a revisit". Its last two crawls began while their bases were being sealed. Probably the test's tiny cache made them do without the unsealed records, which is allowed.

### tests 20: the README's tests ran out of time on two cores

**How it showed.** On two cores of a busy machine, `go test ./...` failed in `internal/faulttest` with `test timed out after 10m0s`. No test was stuck.

**The cause.** Each fix has added seeded runs to that package, and Go allows a package ten minutes by default. On two cores, which it shares with another package, it needs about that long.

**The fix.** The README's command now has `-timeout 1h`, as `.ci/run` always had. No test's seeds or limits changed.

**What shows it.** `taskset -c 0,1 go test -timeout 1h ./...` prints the package's time.

**The cost** is none.

### tests 30: fault tests that had become looser, and a copy that could be lost

#### The floor overtook prompt commits
Two thirds of the simulated clusters collect without grace. Any commit that was on its way when a generation began was then rejected, and its crawl was loaded again.
The crawl of a dead seed so missed its bound in 4 runs of 360, and a recovery took 3.1 s in one of 24. Five tests had been given a minute's grace, which hid that.

| option | |
|---|---|
| Always name two generations ahead, or let the floor lag by at least one | Not built. Storms would reach the floor far more seldom |
| **Name one ahead in a generation's last second** | Only a commit that is late is overtaken. With the floor's check planted out, 4 storms of 24 still fail |

The five draw their policy again. They passed 360 runs (dead seed), 180 (long delay), and 300 each (election, two recoveries).
The recovery with the leader had also gained a pause of 20 ms between the two losses. The test without it is back, with a bound of 5 s where it had 7, and passed 300 runs.
Two tests keep the grace that they were written with. They delay commits by 3 s and 7 s and want no page fetched again, which only a grace promises.

#### A spilled crawl's copy
The test of a holder that reaches no site had stopped waiting for its crawl to spill. As it was, it failed once in about 400 runs, since no worker had the log.
Its workers have room for about 90 KB of copies, and two long logs came within 5 KB of that. The promises exclude that case.
The crawl spills again, and the other one arrives late, which leaves 50 KB.

#### The quota
The old test expected a known bug, and bounded nothing. A simulation now holds the three seconds of `docs/limits.md`. In 24 seeds the last request began 0.4 to 1.8 s after the quota had been fetched.

#### A copy's name was garbage, and then used again
[Copies are named](115-a-late-copy-and-quick-probes.md) by their content and their crawl's size, since each thinning was to leave fewer bytes. A collection's run can be thinned without that.
Such a thinning listed a deposed leader's copy as garbage. The next made the same object and relied on it, and it was deleted 90 s later. A thinning now spares the copies of its own size.
The test of chains had been allowed seven hours for a stray copy to go. The leader now looks at a thinned folder once more, so it has its four minutes again.

#### Extents
The search for strays begins ten minutes into a term, so no storm meets it. We ran it every second instead, with extents of 1,200 bytes, in fourteen tests of storms, restores, deletions and `keep_days`.
It deleted uncommitted extents 156 times, and no judge found a loss. By reading we found that a shelf did not keep the pack with an extent's entries. That takes over 5,000 damaged places, and is mended.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
