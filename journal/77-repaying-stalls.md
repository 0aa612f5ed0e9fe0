# 77. Stalls are repaid within the window

## The problem
In storms of faults the worst giant got 62% to 89% of its share. An account of every lost slot-second showed three faults in how slots were divided, beside the outages themselves.

- **A giant was repaid too slowly, or not at all.** The others gave up 2% of their shares. A hand-over, a slow load and a stall on a healthy holder were not counted as faults, so the lag faded in ten seconds.
- **A slow giant stampeded.** With requests of 25 s and a share of 10 slots, it took 133 of 144 while the others were loading, and kept them.
- **A heavy tenant was stopped again and again**, since its use of slots that others left idle counted as debt.

## What was built
| change | its test, on simulated time | before | after |
|---|---|---|---|
| Every stall that ends within a minute is repaid. Others give up 2%, and up to 8% once a fault has put them over 5 s ahead | `TestAGiantIsRepaidWithinItsWindowForStallsOfAFifthOfIt`: a giant stands still for 60 s of 300 | 79.5% | 91.7% |
| What a stalled crawl leaves goes only to quick crawls. A slow one takes no more than its rate, and a new holder is told that it is slow | `TestASlowGiantDoesNotTakeTheSlotsOfCrawlsThatStall`, with a share of 10 slots | 115 | under 18 |
| A tenant pays only for what it uses beyond what its buckets were given | `TestATenantIsNotStoppedForUsingSlotsThatOthersLeave` | stopped after 8 s | never |

Two more changes came from traces of real storms. They were judged in 24 simulated storms like that of `TestGiantsShareWhatAStormLeavesByWeight`.

| | the slow giant's part, on average | the worst giant's part: median storm; worst storm |
|---|---|---|
| without them | 112% | 95.5%; 89.5% |
| A slow crawl's requests count where its slots have been, since they go on after a loan has moved | 101% | 95.1%; 87.7% |
| And what a crawl has had beyond its due counts, up to 5 s of its share, so those that gained repay first | 101% | 96.2%; 90.8% |
| And a slow crawl is held back only beyond 1.25 times its share. Crawls that had ended kept it a seventh short | 104% | 95.5%; 92.0% |

A crawl whose demand is doubted also keeps the rate of its whole share on its holder, so it is back at full speed without a plan. That was not measured by itself.
No older test of `share` changed. The two tests of P2 in `internal/faulttest` now give their giants 95% to 100%, and are ordinary tests.

## What lost
- **Cuts of 25%, for ten seconds of the share in any window.** That broke eight tests: bystanders fell to 84% in 30 s, and victims of hanging requests to 82% in five minutes.
  It is not needed. If the others have four fifths of the slots, 8% of theirs is a third more for the one that is repaid.
- **Lags by use, and not by what buckets earn.** We took the deep cuts for the cause of those victims' losses, and it was this. Beside requests that hang, a quick crawl uses more than it earns, and so seemed to be ahead.
  With cuts of 2% it still fell from 94% to 90%. Now only the earnings of a loan that lies idle are left out, which was the leak.
- **Counting every lead, also one that only reflects another's loss.** It did as well in the storms, but repaid an orphan more than it had lost.
- **Deeper cuts for any lag.** A crawl whose requests hang is always behind. A page of 200 s beside forty such crawls was then never saved.
- **A slow crawl's demand may grow by a quarter in ten seconds.** Not built. When a rival finishes, it would need a minute and a half to grow tenfold, and so break the promise on a calm day.

- **Charging a quick crawl for what it uses on loans** ([the patch](experiments/77-charge-loans-by-use.patch)). Traces showed a tenant of twenty giants using a tenth more than it earned, since a loan's debt ends with it.
  Simulated storms showed no gain, and nor did the last two runs below. The leak is real, but we have not shown that it matters.

## Real storms
`lab/promises/check.sh --strict --with all`, on two cores of a busy machine, while standbys and the short lease were being built too. So no row shows these changes alone.
A star marks a calm of 70 to 80 s. Its windows include the giants' first seconds, so it is harsher. The last three ran at a load average of 80 to 100 on 32 cores.

| seed | program | worst share | the worst giant that can be repaid | the tenant of twenty giants | starts |
|---|---|---|---|---|---|
| 23000 | a22cef2 | 81.8% | 87.4% | 92.9% | broken |
| 23001 | the first three changes | 86.2% | 86.2% | 95.9% | broken |
| 23002* | and the short lease, and slow requests counted | 89.2% | 89.2% | 96.2% | held |
| 23003 | 37dc8fb | 88.0% | 88.0% | 94.4% | held |
| 23004* | and a slow crawl's excess counted over all its parts, which was not kept | 85.5% | 85.5% | 96.9% | held |
| 23005*, 23006* | with the patch | 86.3%, 84.8% | 86.3%, 84.8% | 95.6%, 96.2% | broken |

## What stays
**In real storms a single giant still ends 6 to 11 points behind a tenant of many**, where the simulation leaves 4. Lags are lost when all nodes restart, and after an outage many small buckets take the burst first.
A crawl whose demand is met can never be repaid. Only shorter outages help it.
A slow crawl at a new holder can take that worker's slots in the half second before its first grant.
