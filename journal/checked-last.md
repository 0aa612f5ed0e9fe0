# The last check, on one machine

Checked independently, by someone who wrote none of the system.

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
