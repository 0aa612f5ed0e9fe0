# The last check, on one machine

Checked independently, by someone who wrote none of the system.
The verdicts are in [the promises](../docs/promises.md), and [another page](checked-on-vms-last.md) has the runs on separate VMs.

## The runs
Each is `lab run WORKLOAD --seed N`, with N = 8100 + the number given at 27698ff, and 8200 + it at 1d89f79. The first thirteen ran side by side on 30 cores,
at a load of about 20 and once 33. Figures are the worst crawl's share in five minutes. Every run is listed, and none was repeated to get a pass.

| | workload | 27698ff | 1d89f79 |
|---|---|---|---|
| 1 | `bad-week` | 95.2% | 94.2% |
| 2 | `tides` | 94.7% | 92.1% |
| 3 | `tight` | **failed:** 84.8%, 11 of 57 crawls | **failed:** 87.7%, 23 crawls |
| 4 | `odd-mix` | 97.6% | 97.9% |
| 5 | `odd-faults`, which has no bar for shares | 87.6% | 75.9% |
| 6 | `pile-up` | 97.6% | 97.6% |
| 7 | `garbage` | passed | passed |
| 8 | `musical-chairs`, new | 92.4% | 93.5% |
| 9 | `outages`, no bar | 81.4% | 81.9% |
| 10 | `tight` on 4 workers of 8 slots | 91.5% | **failed:** 89.7%, one crawl |
| 11 | `tight` on 2 of 16 | 92.5% | 94.1% |
| 12 | `repacked`, new, on Ceph; no bar | not judged (below); then 91.2% | 90.4% |
| 13 | `shared-host`: turns | **failed:** 73.6% | 91.3% |
| 14 | `siege`: 30 s | 90.0% | 93.7% |
| 15 | the same in 148 MiB | 92.9% | 92.2% |
| 16 | `hostile`: 30 s | 94.1% | 96.7% |
| 17 | `bad-week`, begun on cd44cd3's program, which is replaced after 25 s | 94.7% | |
| | the Contract tests: long, patient, and upgrading from 3023e40 and cd44cd3 | passed | *folders vanish* **failed** |
| | `FAIRSHARE_SEEDS=1000`, which are not new seeds | 7,500 runs passed | the same |
| | an ordinary user with empty caches, on 2 cores | the demo 91 s, the tests 6.4 min | 94 s, 6.4 min |
| | on 32 | the demo 39 s; one test **failed** | one test **failed** |
| | `.ci/run` | stopped when the commit changed | two tests **failed**, so no race detector |

Both new workloads had also passed at 0dd0886, with seed 41. No lab run failed any check but shares and turns.

## What broke
- **Unequal delays at a shared host** ([since mended](shares-at-a-shared-host.md), as far as it can be). 3023e40 gives 72.4% with that seed, so it is old. Run for 315 s without
  faults, the crawl gets 72.0% of its share in five minutes.
- **Eight slots are on the edge** of the promise of 90%.
- **A file that landed after its crawl was retired** stayed, and failed a test of `upkeep` 3 times in about 235. After [the fix](retention.md#a-file-that-lands-after-retirement) it passed 100 of 100.
- **That fix's own test** failed 23 times in 300, as its one commit could be turned down. It now commits until there is something to seal (963a3d7), and passed 1,000 times.
- **A `Put` made a vanished folder again**, empty, if that went between its write and its rename. The `Put` still failed. It showed twice on a busy disk; 01a2466 is the fix.
- **`TestNodesOfAKilledUpDoNotWedgeTheNext` found a port taken**, once, while three suites and the seeds shared the machine. The cause was not found then; [a gap was found and closed later](ports-for-local-clusters.md#ports-that-the-user-chose-had-no-token).
- **`repacked` could not be judged** at first: its slow crawls had finished, and a fault found no holder. They are now longer (d4f4a2a), and the seed is the same.
- **The audit's recovery can be far too long.** It said 96 s in `garbage` for a crawl that kept its lease through a freeze of 2 s, since it waits for a page under the next one.

## The tests that changed since 3023e40
Every change to a fault test, a judge or a workload was read. Those that only add cases, or follow a new name, are left out here.

| change | was it justified? | is it as strict? |
|---|---|---|
| a3d08b6: a write without one member comes first | Yes. The test waived two members, and then demanded a write that only they might hold | Yes. Every assertion stays, and there is one more write to keep |
| 658771e: a frozen child ignores SIGHUP | Yes. The signal came from the shell | Yes |
| 7d8ca8e: the gate's simulation asks for no turns ahead | Yes. That argument is gone from the code | Yes. Its audit is unchanged, and the rest is now tested to the nanosecond |
| 5abaee1: an abort is a reset only if the site lacks part of the request | Yes. The old test demanded the behaviour that broke politeness | Yes. It now shows that the request is taken back, and demands a close otherwise |
| 7cc542d: `design-target`'s popular sites have 3 to 10 pages, not 10 to 30 | Yes. With its seed, 248 crawls wanted 20 requests of 72 + 100 ms at one host: 853 s. The last could have ended at 15 min 14 s, and the run allows 11 | No: it is lighter, and more so than it had to be. That host now has 6 pages and is 71% busy; 12 could have finished. The bars are unchanged |
| 5e66c4d: a second figure, without standstills | Yes | Yes. No verdict uses it, and a test says so |
| 88fb4e6: each site has its own `Retry-After` | Yes | Yes. The default is the old 3 s |
| 88fb4e6: the planted "a holder does not wait for its borrowers to obey" also switches off a second defence | Yes, or it could not show | **No.** With the first edit alone, the tests of `partition` and `worker` passed. `TestAnOrderIsNotObeyedUntilTheBorrowersHaveIt` now fails with it |
| 914cd2f: likewise "a holder that has missed a change goes on" | Yes | Yes. Either edit alone fails a test of `worker` |
| cd44cd3: *upgrade* became *in turn* and *at once*; the first skips if the formats differ | Yes, but only because [the promise was narrowed](mixed-versions.md) | For the new promise. Without `FAIRSHARE_TEST_OLD` both restart one and the same program |
| 6ee155e: the model of a worker renews at once only for a crawl that keeps losing holders | Yes. That is what the worker does | Stricter |
| 4f0009f: an early seal must come between 55 and 185 s, not 90 and 180 | Yes. Those seals are now scattered on purpose | Wider by that scatter. It is not a fault test |
| 60ee1d9: a simulated serial crawl has a chain for each connection | Yes | Yes. The one older such crawl has one connection |
| 8cd9b98: a worker with another token must say so | Yes | Stricter |

### The audit of shared hosts was wrong
`lab run shared-host --seed 2` failed with 44%. The contract allows a host the largest `connections` with the smallest `delay_ms`, which
may be two crawls'. The audit took the largest demand of any one crawl, found "122% of usable slots busy", and scaled every crawl's due
up beyond what its own delay allows. It now uses the contract's limit. Where one crawl is the boldest in both, nothing changes; elsewhere crawls are owed
more slot-time than before, and no more turns than they may take. The same record, judged again, gives 88.6% against the bar of 85%.

### The race detector crashed
At 0dd0886, `.ci/run` **failed** in its last step: `go test -race -short ./internal/faulttest` died of a segmentation fault in
`runtime.(*timer).maybeRunChan`, with no race and no breach reported. The fault is Go's (1.26.8). All timers of a `synctest` bubble
share one context of the detector, and a timer that is already due is fired by whichever thread reads its channel. Eight goroutines in a bubble
that each do `time.Sleep(2*time.Millisecond); <-ticker.C`, on tickers of 1 ms, crashed in three runs of three on eight threads, and in none of three on one.
So that package now runs under the detector with `-cpu 1`, with the same seeds. So does every other that uses `synctest`, since 27698ff.
