# P1: shares under 90% at shared hosts, and for a giant whose holder is cut off

| how it showed | cause | fix | test |
|---|---|---|---|
| Where delays differ, crawls had 82% to 88% of their shares, though an order of turns exists that gives over 95% | The host was kept idle for any crawl that was the least bit behind, even if that could catch up later | Idling has a price: a whole idle turn needs the crawl to be two of its own turns behind. So the short waits are taken first | `TestAHostIdlesForACrawlOnlyWhenThatCannotCatchUpLater`: 87% became 96% |
| With messages of 5 ms, 16 of 400 simulated mixes left a crawl under 90% of its part of the turns, and one at 55% | Turns grow to hide slow messages, and held up crawls with longer delays | A ticket says when such a crawl will be ready, and its turn ends by then | `TestLongTurnsDoNotHoldUpACrawlWithALongerDelay` |
| A crawl that took turns but got no slot cost its neighbour a fifth of the host | It stayed away for only four times what it wasted | That doubles up to sixteen while it goes on | `TestNobodyKeepsAHostFromOthers`: 80% became 94% |
| A giant whose holder no other worker could reach had 7 of its 96 slots | Its loans lay idle, so its demand was doubted | The leader moves it after 4 s of that, at most once a minute | `TestAGiantLeavesAHolderThatItsBorrowersCannotReach` |
| With one worker of six cut off from the others, the giant that was booked there had 72% of its part | That worker still counted as capacity | If loans lie idle there while the same crawl's others work, it is left out for half as long as that has lasted, and at most 15 s | `TestGiantsShareTheLossOfAWorkerThatIsCutOffFromTheOthers`, and `TestAWorkerThatWasCutOffFromTheOthersIsSoonUsedAgain` |
| On workers of three slots, light crawls had 87% | They alone repaid a worker's overdraft, at a pace meant for the whole worker | The pace falls with their part of the worker | `TestLightCrawlsDoNotRepayAWholeWorkersOverdraft`: 87% became 92% |

Small workers were otherwise mended by [slots as a mean](31-slots-as-a-mean.md), as `TestTinyWorkersKeepThePromiseAndLetSlowPagesFinish` shows.

**Still open.** Some mixes of delays give about 80% (`TestEveryCrawlGetsItsShareWhateverTheDelays`), and [for one mix 85.4% is proved to be the best](30-turns-and-addresses.md#ninety-percent-of-what).
A nearly full host that takes 56 ms to pass on gives 67% (`TestCrawlThatStaysKeepsItsShareWhenPassingTheHostOnIsSlow`). First turns at a crowded address go before all weights, so a stream of new crawls left their tenant's heavy ones 25% of it, where they were due 77% (`TestOlderCrawlsKeepTheirShareOfAnAddressBesideAStreamOfNewOnes`). Fewer first turns would delay starts there.
Workers that are short of CPU limit giants alike, whatever their weights (`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU`). These four tests are expected to fail.

On real processes, checked independently, the worst share is now 90.9% on workers of three slots, 94.5% on four, and 94.2% in four mixes of delays.

**Cost.** Hosts whose crawls have different delays change hands more often. The gate's orders have a new field. A worker that was cut off is lent nothing for up to 15 s afterwards. A move cuts the giant's slow requests. A worker takes longer to repay an overdraft: in simulation the fullest of two slots averaged 1.04 N, where it averaged 1.03.
