# Six more ways in which tests failed by chance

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
