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

**Open at the time,** and [since mended or bounded](70-neighbours-at-a-host.md) at shared hosts. Some mixes of delays give about 80% (`TestEveryCrawlGetsItsShareWhateverTheDelays`), and [for one mix 85.4% is proved to be the best](30-turns-and-addresses.md#ninety-percent-of-what).
A nearly full host that takes 56 ms to pass on gives 67% (`TestCrawlThatStaysKeepsItsShareWhenPassingTheHostOnIsSlow`). First turns at a crowded address go before all weights, so a stream of new crawls left their tenant's heavy ones 25% of it, where they were due 77% (`TestOlderCrawlsKeepTheirShareOfAnAddressBesideAStreamOfNewOnes`). Fewer first turns would delay starts there.
Workers that are short of CPU limit giants whatever their weights, and [very far](#how-low-a-giant-falls-when-cpu-is-short) (`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU`). These four tests are expected to fail.

On real processes, checked independently, the worst share is now 90.9% on workers of three slots, 94.5% on four, and 94.2% in four mixes of delays.

**Cost.** Hosts whose crawls have different delays change hands more often. The gate's orders have a new field. A worker that was cut off is lent nothing for up to 15 s afterwards. A move cuts the giant's slow requests. A worker takes longer to repay an overdraft: in simulation the fullest of two slots averaged 1.04 N, where it averaged 1.03.

## How low a giant falls when CPU is short
**A giant can fall to 8 visits, whatever it is owed, and a mild shortage is enough. The cause is [the brake](42-short-of-cpu.md#the-brake).** It has been [replaced](78-cpu-as-slots.md) since.

In [a run on Ceph](bug-H10-collection-fell-behind.md#on-ceph-with-more-load-than-the-cores-could-carry), the heaviest giant got 5.2% of its share in five minutes, and 1.4% in 30 s. It is owed about 620 slots, of which 8 are 1.3%.
That window ran from 135 s to 435 s, so it ended before the rack was lost. The run's record was not kept.

We ran the same load and seed once more, for nine minutes and without the fault, on the same seven cores. The build logged each reading of each brake, and ignored the brakes from 445 s on. We read the giants' `standing` every 2 s.
The audit failed on shares alone, for the four heaviest giants, and the same one was worst, with 16.3% in five minutes. These are the means of `slots_in_use`:

| the giant's weight | 10 | 12 | 17 | 18 | 35 | 50 | 70 | 99 | the cluster's pages a second | workers' mean wait for a CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 to 120 s, before sealing by age; no brake engaged | 63 | 76 | 106 | 113 | 218 | 316 | 440 | 612 | 2,040 | 10 ms |
| 140 to 440 s, braked | 111 | 233 | 175 | 179 | 129 | 140 | 119 | 106 | 1,330 | 27 ms |
| 450 to 535 s, with the brakes ignored | 66 | 79 | 111 | 116 | 226 | 311 | 419 | 626 | 2,000 | 27 ms |

- **The brake held them, and nothing else did.** It engaged on every giant's holder soon after sealing began, when the cores went from about 75% busy to 80% or 87%. In four readings of five, a giant had at least 90% of the visits that its brake allowed.
  Of 1,074 answers in those five minutes, 1,062 gave the limit `cpu`, 7 `share` and 5 `politeness`. None in the whole run gave `sealing`, `store` or `memory`.
- **It hardly lets go.** It engages at a mean wait of 100 ms over a few readings, but then aims at 25 ms, and lets go only below 6 ms. The six heaviest giants' holders braked for all of the five minutes.
  Most of the CPU went to the store and the coordinators, and the workers' mean wait was the same with the brakes as without.
- **Giants do not even get the same.** Each holder multiplies its own limit by its own readings, and nothing draws two holders' limits together. For one minute the giant of weight 10 had 14 slots, and that of weight 12 had 512. Three giants were at the floor of 8 at times.
- **In this shortage the brake did harm.** Without it every giant had its share again, and the cluster saved half as many pages again. Only 14 requests were aborted between the warm-up and the end. But that was a minute and a half of one run.

The brake is unchanged. Without it, [a worse shortage](42-short-of-cpu.md#before-and-after) leaves giants nothing at all, and [four changes to it](#four-attempts-to-mend-the-brake) failed.
`TestBrakeLetsGoOfWaitsThatItCannotShorten` shows that it does not let go, and is expected to fail.
`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU` shows that weights are ignored. All its workers wait equally long, so it does not show their limits drifting apart.

## Four attempts to mend the brake
**None was kept. The best made a mild shortage much better, but did not mend it, and made a severe one worse.**

Each run had three cores, and three runs went side by side. Other load on the machine changed the cores' speed from run to run, and perhaps between the three, so single figures say little. The drain was cut to 3 s, so the audit could not judge whether crawls finish.

- **Mild** is [the load on Ceph](bug-H10-collection-fell-behind.md#on-ceph-with-more-load-than-the-cores-could-carry) with 24 workers, 6 giants, 750 steady crawls, `--seal-age=30s` and no fault. It is measured from 50 s to 110 s. The heaviest giant is owed about 500 slots. A star marks a run that was 7% smaller.
- **Severe** is `lab run overload` with `--scale` 1.5 to 1.8, measured from 50 s to 100 s.

| mild; one figure for each run | answers a second | the heaviest giant's slots |
|---|---|---|
| the brake as it is | 1,363, 652, 570, 577, 778\* | 171, 29, 63, 42, 91\* |
| the brake ignored | 1,420 | 441 |
| 1. Aim at 100 ms, where it engages | 1,330 | 298 |
| 2. Aim at 100 ms at first, and lower that towards 25 ms while the mean keeps passing 100 ms | 1,205 | 72 |
| 3. Count waits only after a wait or an exchange that was 1 s late | 1,476, 770 | 472, 9 |
| 4. Count waits only after a loan has lapsed, or a wait or an exchange took 2 s | 1,508, 1,411, 1,032, 985\*, 1,296\* | 488, 392, 15, 96\*, 286\* |

In the last two, waits counted in full for 45 s after such a sign, and then half as much every 15 s.

The first two also aborted more in the severe shortage, at a scale of 1.5: 212 requests a second with the first, and 49 and 83 with the second, against 16 and 23 beside them.
**Waits alone hardly tell the two shortages apart.** Under the present brake their mean was 32 ms in the mild one, and 32 and 37 ms at that scale. What differs is the harm: no mild run lost a lease, or aborted more than 0.3 requests a second.
The third and fourth went by that. But a mild shortage has a wait of about a second now and then, and after one the third was as bad as ever. So we compared only the fourth at length. The runs of a row were made at the same time:

| scale | answers a second: now | fourth | aborted a second: now | fourth | the worst giant's answers: now | fourth | leases lost in the run: now | fourth |
|---|---|---|---|---|---|---|---|---|
| 1.5 | 505 | 464 | 7 | 97 | 234 | 141 | 4 | 5 |
| 1.5 | 323 | 322, 288 | 4 | 5, 4 | 25 | 9, 8 | 6 | 19, 24 |
| 1.6 | 322, 324 | 323 | 2, 0 | 2 | 11, 16 | 8 | 2, 11 | 18 |
| 1.6 | 436 | 328, 331 | 20 | 2, 3 | 131 | 16, 16 | 6 | 18, 15 |
| 1.8 | 422 | 366, 365 | 13 | 2, 5 | 60 | 16, 8 | 1 | 9, 28 |
| 1.8 | 358, 309 | 352 | 2, 10 | 3 | 8, 0 | 8 | 16, 134 | 25 |

In the first, third and fourth rows the shortage lasted 150 s, and in the others 70 s.
The fourth attempt left no giant without an answer. But in five rows of six it lost more leases and gave the worst giant less, and a starved worker that loses its lease [can shorten a rest](42-short-of-cpu.md#what-is-not-solved).
We think that it engages too late, since each worker must first be harmed itself. We did not show that, and some of the difference may be noise.

**What we did not try.** None of the four heeds weights. That needs one limit for all holders, and so a new message. The leader might also tell the shortages apart better than a worker can, since it sees all leases.

## The test of giants' weights was wrong, and has been replaced
`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU` gave as little as 76% with the fourth attempt, which has no cause to engage there. So we ran it with the brake disabled, and it still reported the bug.
It judged from 30 s to 70 s. But both giants take up to 50 s to find enough links, and without the brake the heavier could run out of its 700 pages before the end.

It now judges from 60 s to 100 s, and the heavier giant has 1,500 pages. The weights, the shortage, the seed and the limit of 90% are the same.

| runs in which the heavier giant had under 90% of its part | with the brake | with the brake disabled |
|---|---|---|
| the old test | 30 of 30 | 19 of 30, down to 59% |
| the new test | 96 of 100, down to 31% and most often about 67% | 0 of 30; it had 98% to 103% |

The verdict still depends on timing, so neither verdict fails CI. The test takes about 2 s, where it took 1.2 s.
The change was checked independently. With the brake disabled, the old test failed 38 of 56 runs and the new one none. The new one missed the bug in 24 of 411 runs, so one pass proves no mend.
