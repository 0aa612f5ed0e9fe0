# 330. Finding the simulations that fail now and then

## The problem
About every second run of `.ci/run` failed, each time in another test. A simulation's seed fixes its faults, but not the order of its goroutines or its random names.
Repeating everything hundreds of times costs too much: one pass of the simulated lane takes 10,700 s of CPU.

## What we tried
In all, over 26,000 runs of single tests took about 25,000 s of CPU.

| way | result |
|---|---|
| repeating the failed test with a lower limit, and logging every call to the store | The pause of 4.1 s never came back in 1,138 runs, but the longest ones all had one cause: [2900](bugs/2900-a-bad-disk-passes-for-a-busy-store.md) |
| repeating on two and four threads | It found [2901](bugs/2901-one-job-starves-another-of-the-store.md), which never showed on one. `lab/cmd/suite` gives a simulation one thread, but `go test ./...` gives it all |
| a build with `randomizeScheduler` set in the runtime, through `go test -overlay`. It shuffles goroutines as `-race` does, at the cost of a plain build | no further failure |
| rewriting, in a copy, each comparison that guards a test's error so that it logs its distance from the limit, and repeating the tests whose distance varies most | no further failure; see below |

The typical fault test ran 18 times, so one that fails once in 100 has probably not been seen. Tests that compare for equality have no distance to log. These came nearest to their limits:

| test | runs | worst | limit |
|---|---|---|---|
| `TestOneTenantsYearsOfCrawlsDelayNeitherItsNewCrawlNorAnothers`, after the fix | 155 | 8 s | 10 s |
| `TestAWorkerThatIsLostInARestartHoldsUpOnlyItsOwnCrawlAndThatBriefly` | 181 | 0.75 s | 1 s |
| `TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder`, and its twin with the leader | 141 | 2.55 s | 3 s |
| `TestATenantPassesItsQuotaByThreeSecondsOfFetchingAtMost` | 86 | 1.9 s | 3 s |

`TestCancelledCrawlHasCountedEveryLinkOfItsSavedPages` had failed once at a load of 500. It passed 191 times on two crowded cores, where a cancel took at most 0.6 s.
A cancel waits 6 s for the count and then goes on without it, which is the likely cause. That was not shown.

## Making the costliest tests cheaper: nothing worked
- `TestKeepDaysNeedNotRecogniseABadPage` and its like pay for an idle cluster's timers over hours of simulated time. No single loop has more than 5% of the profile. Slower loops would change the product.
- Under the race detector, `GOGC` from 100 to 1,000, `gcshrinkstackoff` and `asyncpreemptoff` took 23.6 to 29.5 s for three of its cases, where today's settings took 23.6 and 27.6 s.
- `Slicer.room` and `Slicer.victim` are a third of `TestSharesKeepTheBoundOnRandomMixes`. We guessed that returning early for flows without credit or requests would help. Two seeds under the race detector took 27.2 s, and 27.3 s before ([patch](experiments/330-slicer-returns-early.patch)).
