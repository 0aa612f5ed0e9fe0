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

`TestWorkThatYieldsLetsAResponseBeRead` failed once in about 33,000 runs on busy cores. It depends on the order in which Go's scheduler wakes two goroutines. The cause was not found, and it is unchanged.

**The cost** is none.
