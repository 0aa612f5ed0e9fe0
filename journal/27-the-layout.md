# 27. Folders that show the system, and one owner for each piece of state

The packages are grouped into folders, each of which imports only those below it. The two packages that had grown into several things, `worker` and `ledger`,
are split so that the compiler keeps a part from reaching back to its parent. Behaviour did not change. The split cost the worker a sixth more lines, and no CPU.

## The problem, and how we knew
We read the whole program at f72ae09 as a newcomer would, beside etcd's raft, Pebble, TigerBeetle and Litestream.
The defects that this reading found were listed in the spike `review`†.
Function by function it was in good order: the longest had 63 lines, and there were no import cycles and no dead code. The trouble lay between the functions.

| at f72ae09 | | for comparison |
|---|---|---|
| lines without tests | 43,600, in 33 packages side by side | raft 10,400; Litestream 30,300 |
| numeric constants | 619 | raft 43; Litestream 62 |
| one page's way | about 23 packages, 18 goroutines and 22 mutexes; it passed seven times between `worker` and `partition` | |
| state in `worker` | one struct, `tenure`, had 34 fields, and 40 methods in 10 files. Of 129 references between files, 41 pointed back up, as in `v.flow.tenure.slots.release(v.claim)` | Pebble hands its commit pipeline three functions |
| `ledger` | the rules, the etcd client and the leader's loops in one package. Each coordinator's mirror ran a policy, with random numbers, under its write lock | raft's core does no I/O |
| detecting failure | twelve mechanisms, 1,461 lines | |
| names | `bury`, `heed`, `scorns`, `toll`; `flow`, `lane`, `turn`, `job` and `claim` each named two types; a glossary of 31 rows | |

### The defect that showed it was more than taste
The reading also found that a worker's memory budget drifted below zero. Each crawl had an account, and eleven places in four files added numbers to it or subtracted them.
When a crawl left a worker, the account was closed, which gave back all that it held. A commit that was still on its way then gave its own bytes back again.
Each cancel or move could so raise the worker's limit a little, for good, until it had no bound on pages in memory.

This was happening in the seeded fault tests all the time, and none noticed, because a budget that is too generous breaks no promise in a run of minutes.
A worker now logs an error if its budget is not zero when a lease ends, and those tests fail on any error. With only that check added, **11 of the 31 short runs failed**, by up to 5 KB each.

| the fix | |
|---|---|
| wait for the committer before closing the account | Two lines change places. It mends this case, and leaves the next person the same trap |
| have no `Close`, so that each holder of bytes must return them | Nothing is returned twice, but every panic or forgotten path would leak for the life of the process |
| **a charge that travels with the page** | `account.Reserve(size)` returns a `Charge`, and nobody subtracts a number. A charge is void once it is released, or once its account has closed. So neither error can outlast the crawl's stay on the worker |

The charge replaced three counters that had to be kept in step by hand. We left the two lines in their old order, since the order no longer matters. That also lets a planted bug show that the tests notice:

    FAIRSHARE_PLANT=1 FAIRSHARE_SEEDS=8 go test ./internal/faulttest -run Planted/memory -v     # caught after 3 runs

## The decision
**Thirteen or so folders in place of 33 packages**, in an order that `internal/lint` enforces. A package that has one user lies beneath it. [docs/architecture.md](../docs/architecture.md) has the tree.
We moved code first, with no change in behaviour, and deleted afterwards, so that the fault tests could judge each step unchanged. The planted bugs match source text, and moved with it.

**The worker is four parts**, and one function, `runSession`, that wires them together for one lease:

| package | owns | knows nothing of |
|---|---|---|
| `session` | the lease, the leader's address, and every call to a coordinator | partitions and pages |
| `pipeline` | a crawl's visits, and its slots, memory and turns at the CPU | leases, loans, the ledger and the store |
| `ship` | names, packs, and the moments of commits | where a commit came from |
| `hold` | the holder or borrower of each crawl | how pages are fetched, or coordinators reached |

The first three do not import one another, which `internal/lint` checks. `hold` uses all three.

## Divisions that we considered and dropped
These were weighed on paper. Only the one above was built.

| | why not |
|---|---|
| One package, with smaller structs | It needs no exported names, and would have been the shortest. But nothing would stop the next field from pointing back up, which is how `tenure` grew |
| `session` on top, owning the crawls | That is the order in which things happen, and it is `tenure` under another name. The cycle is real: a renewal must name the crawls that are held, and a crawl may fetch only while the lease is renewed. The crawls need about ten things from the lease, and the lease needs three from them. So `session` lies below, and is handed those three as an interface |
| A struct for the things under one lease | It would have attracted methods again. They are local variables of `runSession`, and each loop is given what it needs |
| Everything leaves the pipeline through its sink, as our first sketch had it | A `Retry-After`, a failed write to disk and an unanswered request are facts about the worker, and holder and borrower would both only pass them on. They are functions that the worker gives once, for all pipelines |
| The pipeline holds the lease's permit | It needs only a context that cuts requests short, and a function that says whether it may begin one. With those it can be tested without a lease |
| A package for the slots | Whether a crawl takes another visit depends on its slots, its memory and its backlog at the CPU together. That decision would have been spread over two packages |
| A package each for holders and borrowers | A worker must not be both for one crawl, and one lock keeps that so |

## The price, and what it bought
| `worker`, without `health`, `bulkhead` and `crash` | before the split | after |
|---|---|---|
| lines | 4,078 | 4,748 |
| of which comments; imports; blank | 356; 335; 364 | 569; 458; 458 |
| of which code | 3,023 | 3,263 |
| numeric constants | 71 | 67 |
| mutexes; atomic variables | 14; 22 | 12; 18 |
| statements of the pipeline that tests cover without a cluster | 22% | 88% |
| pages per CPU-second in `cost`, in the order of the seeds | 2,115, 2,123, 2,211, 2,144, 2,275, 2,335 | 2,093, 2,274, 2,206, 2,287, 2,130, 2,311 |
| their median | 2,178 | 2,240 |

The runs of `cost` alternated on a busy machine, and the difference is within their scatter: `lab run cost --seed 2701 --binary PROGRAM`, to seed 2706.
The pipeline's tests use the real HTTP client and the real capture on a simulated clock, and take half a second. We broke the four packages by hand in 18 ways, and their own tests caught each.

**How we know that behaviour is the same.** With the worker split, `FAIRSHARE_SEEDS=200 go test ./internal/faulttest` passed 1,849 of its 1,850 runs. The other found a defect in the
partition, which the split had not touched: two outages and one `Retry-After` could use up a page's tries ([file 23](23-hosts-in-trouble.md)). That seed failed once in 300 further runs, and never in 900 after the fix.
Each planted bug in the worker was still caught after its text had moved.

## What we guessed wrong
- **That a split would be free in lines.** We hoped that removing the ways back up would pay for the new boundaries. A third of the 670 new lines are comments that were owed anyway, and a third are imports and blank lines.
  But 240 are code: options, constructors and accessors, which say what each part needs, where before it took what it liked.
- **That there would be fewer goroutines.** There are as many as before. Each loop waits for a different thing, and joining two would let one's slow call delay the other.
- **That the pipeline would need only a sink.** It also has to ask questions, such as whether it may make a request, and whether a failure was this worker's fault. Those are options, so that the sink stays a matter of output.

## The whole tree, after the features that followed
| | at f72ae09 | at db13e87† | the aim |
|---|---|---|---|
| lines under `internal/`, without tests and generated code | 43,314 | 53,300 | 46,000 |
| packages | 41 | 57 | |
| numeric constants | 608 | 626 | 350 |
| rows of the glossary | 31 | 23 | 15 |
| files in the journal | 79 | 35 | about 25 |

This table counts packages and constants in another way than the first one. **We missed the aims for size by far.** We had guessed that deletions would pay for the new features. The slicer did halve, from 3,066 lines to 1,481.
But the witness, the index, lists of seeds, hosts in trouble and the bounds on tenants are all new, and the gate grew from 2,754 lines to 3,766.

Both programs ran alternately on an otherwise idle machine, with seeds 7701 to 7703. The new one was 0f2ef52†. Every audit passed.

| | f72ae09 | 0f2ef52† |
|---|---|---|
| `lab run cost`: pages per CPU-second | 2,345, 2,386, 2,566 | 2,140, 1,326, 1,564 |
| `lab run bench`: pages per CPU-second | 845, 1,040, 788 | 721, 669, 728 |
| `bench`: start at p99, in ms | 44, 67, 65 | 64, 94, 21 |
| `bench`: the worst share in 30 s | 97.4, 97.5, 94.9 | 96.4, 97.8, 95.3 |

The machine's host was noisy in the new program's last two runs and the old one's last, so only the first pair compares well. There a page costs 10% more in `cost` and 17% more in `bench`.
That is more than the change of compressor explains. The index takes about 5%, and finding more links about 2%. We have not accounted for the rest.

## A second reading, for what can go
At 9df344f† we read everything but `gate`, `share`, the witness, the core of `partition` and the parsers of pages again, looking for code that could go without any change that a user would see.
We had guessed at several thousand lines. **We found about 130.** The tools agree with the reading:

| tool | found |
|---|---|
| `deadcode ./...` | one function, apart from helpers for tests. The renderer now uses it |
| `dupl -t 45`, on files other than tests | 13 groups of clones, none longer than 15 lines, most of them methods that an interface demands |
| `unparam -exported` | three results that are always nil, in methods that an interface demands |
| `go fix` | one loop that `maps.Copy` replaces |

Of the 53,318 lines, 38,781 were code, 5,623 comments, 5,014 blank, and 3,900 imports and package clauses. 1,015 lie in packages of helpers that the tests of several packages share.

| what was written more than once | is now | lines |
|---|---|---|
| waking all waiters, in five packages; a one-slot signal, in six; a channel as a semaphore, in eight | `wait.Broadcast`, `wait.Signal`, and the semaphore of `x/sync` | −86 |
| reading and writing a small object; judging a store's owner; a cache of patterns that was `sys/lru` again; a configuration for the retirer that repeated upkeep's | `store.Read` and `store.Write`, and one of each of the others | −59 |
| a lock on a file; the deadline of a download; the test whether a host has a route | one of each. The lock needed a package | +2 |
| repeating a warning every ten seconds, in four places | `wait.Reminder`. A worker has one for each reason, since a coordinator that was down could hide that the others refused its key | +16 |

| tried, and kept as it was | why |
|---|---|
| `slices.SortFunc` in place of the frontier's own quicksort, yielding from the comparison | It saves 20 lines. Sorting took 5.7 s where it had taken 2.9, of about 120 s in `BenchmarkGrow` to 5 million URLs. That is one run each on a busy machine, and the holder's one core is what bounds a giant |
| one function for the rule that bytes are damaged only if they are wrong in the same way each time, which `pack` and `frontier` both have | It came out 5 lines longer, since the two verify in different ways |

These were only read: `archive/zip` must be fed a file's bytes, while a WACZ is laid out from sizes and checksums alone. The two codecs of varints are both stored formats. The layer that gives the ledger's errors
their gRPC codes has no reader today, but a caller should be able to tell a malformed call from an outage. And constants with equal values, such as the store's two of 16 MiB, proved to be different quantities: joining them would tie together what has no reason to move together.

| | before | after | the aim |
|---|---|---|---|
| lines under `internal/`, counting only these changes | 53,318 | 53,190 | 46,000 |
| numeric constants, likewise | 626 | 624 | 350 |
| rows of the glossary, likewise | 23 | 16 | 15 |

Seven words left the glossary because the documents used each only once or twice, and now say it plainly. *Sieve*, *loan*, *convene*, *entry*, *volume* and *width* remain in the code.

**The aims for lines and constants cannot be met by tidying.** They would take 7,000 lines of features, or of mechanisms that this journal shows to be needed for a promise. New features had added 3,000 lines more before this reading was over.
With rendering, deduplication, retries, schedules and webhooks, `internal/` has 59,800 lines in 63 packages, and the glossary has 18 rows. Counted as in the first table, there are 708 numeric constants, where there were 619.

### The time that CI takes
`.ci/run` took 22 minutes on an idle machine with 32 cores, and 27 on the same machine when it was busy. In the busy run, it was mostly waiting for three things, one after another:

| | seconds | why |
|---|---|---|
| `lab/e2e` | 756 | its workloads run in real time. No other package took more than 61 |
| the race detector, on packages with a simulated clock | 454 | `faulttest`, on the one thread that Go 1.26 allows there |
| the race detector, on the others | 262 | the simulations of `gate` and `share` |

With 16 cores or more, the three now run side by side. Three of the lab's workloads also run at the same time. No test was shortened. The whole then took 13 minutes, in one run, while other work kept the load at 40 to 100.
We did not run the lab's audits beside the tests of the contract, which start dozens of clusters at once: that would save several minutes more, and the audits judge times.

**That run did not pass**, and nor did an earlier one at a load of up to 280, or `lab/e2e` alone at 9df344f† at a load of 125. We have no run on an idle machine, so we cannot say how much the overlap adds to such failures.

| what failed | why |
|---|---|
| a flood of downloads got 25,504 calls where 19,100 were allowed | A defect, now mended. `rate.Limiter` reads the clock before it takes its lock, so a thread that is overtaken sets its time back, and that span is credited twice. `TestContendingCallsGetNoMoreThanTheRate` failed 20 runs of 20 before the fix, and none after it |
| a worker of another format did not say why it waited | A defect, now mended: see `wait.Reminder` above |
| `TestGiantThatDiedWithAFullBacklogResumesAtOnce` | The test did not wait for a read that it had slowed itself. It now always causes that read, and waits |
| `TestContractOfDamage`, in two runs of three | Not mended. The test's folder can be collected just before it puts an object there. And a crawl resumed from a sound log, probably one that sealing wrote after the test had listed what to damage |
| tests of `coordinator/server` and `api/client` under the race detector; `retries` and `on other workers` in `lab/e2e` | Not mended. The server's got 503s, and the client's lost more answers than it expected, as it would if it hedged. The last two passed when run alone, and their cause is not known |

**We took the overlap back.** A further run, on a less busy machine, failed in `coordinator/server` again, and a CI that fails by chance costs more than eight minutes. The steps run one after another, so the aim of 15 minutes is missed.
The test that failed sends 20 MB of JSON, and no longer runs under the race detector. The tests of damage now cope with both of their races.

Every test that the overlap had failed waits on a real clock, and the eight packages that take the detector longest do not. So now only those run beside the other tests, on one thread each and at the lowest priority.
The slowest of them, `faulttest`, took 436 s there, and `lab/e2e` takes 650. No other package took the detector more than 52 s, so the whole should take about 15 minutes.

## A newcomer's walk
A reading that began without knowledge of the code followed one page through `docs/architecture.md`. Every function that it named exists, but it had one wrong path, gave the first slot to the wrong function,
and had the leader call workers for sealing, when they ask it. It also left six words unexplained. All that is mended. The document's tables were not checked.

## A third reading
From 9689948† on we read nearly all of `internal/` once more, without its tests, and the lab's audits and faults. It found two things that no test could have.

- **A clean-up had been undone without anyone noticing.** The second row of the table of duplicates above was 4fef780†. The commit that added the browser, 1caa52a†, was written beside it, and put twelve files back as they had been.
  The behaviour was the same, so all tests passed, and this file described code that was not there. We made the change again. A search of the history for files that return to an earlier content showed no other such accident.
- **A field was left out of a copied reply**, so a long download on a borrower was never cut for another tenant ([file 33](33-no-tenant-can-hurt-another.md#long-downloads-are-cut-and-get-twice-as-long-next-time)).

Words had again come to mean two things each, and we renamed one use of each:

| word | meant | and also | which is now |
|---|---|---|---|
| holder | the worker in charge of a crawl | the gate's view of a table | `remoteTable` |
| tenancy | what a reader would guess: something of a tenant's | a host's place at its address | `location` |
| rest | the pause after a response | a crawl's dependence on its base | `hasBase`, `keyDependents` |
| order | what the gate tells a worker | the idempotency key of a change | `changeKey` |
| room | places for running crawls | a tenant's bytes in the ledger | `footprint` |
| settle | to copy a crawl's last log | to be fit to show to users | `Showable` |

*Epoch* still has two meanings, a leader's term and a raft group's life, because both are fields on the wire. The comment on `rules.Term` says so.

We split no package. `coordinator/server`, `gate`, `partition`, `frontier` and `ledger/rules` each have 3,400 to 4,600 lines, but in files of at most about 500 that each do one thing.
The last four are each one piece of state under one lock, so a split would export that state, and the worker's split has shown what boundaries cost in lines. The server is one file for each kind of resource.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
