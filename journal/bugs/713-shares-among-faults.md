# 713. Shares and starts fall short among faults

Status: partly mended
Still wrong: Among faults, shares can fall to 86%, or 75% on busy cores. Starts can take 7 s, or longer on busy cores.

**Found by** an independent check.

**Showed as** shares of 87% and starts of 6 s in the strict check. `giant2` fell short in every run that missed a share.

**Cause.** Every plan of four storms was logged, and its lags held against the sites' record. `giant2` fell up to 488 slot-seconds behind the other giants, while its lag was mostly under 150, and theirs said much the same for their shares.
- A lag counted what buckets earned. But credit ends with its loan, and debts are forgiven. A tenant of twenty giants used up to 4% more than it earned, and the slow giant up to 26%, while `giant2` used up to 4% less.
- A new leader took lags only from grants of more than no slots. `giant2` is the largest, and often had none on its holder.
- After a restart of all nodes, the crawls that were loaded first took all slots, and the others were owed nothing.
- A stall was repaid at the planned share. But small crawls leave slots unused, so its rivals had really had up to 40% more.
- A tenant's crawl was repaid by everybody, although that tenant's other crawls had taken its slots.

**Fix.** A lag counts what is used, give or take one request. A stall is repaid at what a unit of weight really got meanwhile, also from a leader's first plan on, and by the tenant's own crawls if those took the slots. Any grant passes its lag on.
The changes were measured only together. In 16 simulated storms, the worst single giant had 95.2% as much as the tenant of many in the median, and now has 98.6%; in the worst storm, 85.6% and 91.2%.
On real processes, with `--strict --with all --calm 85`, four runs side by side:

| seed | `giant2` before | after | worst share after | start p99 before; after | rows broken before; after |
|---|---|---|---|---|---|
| 71301 | 88.0% | 92.4% | 92.2% | 6.2; 3.1 s | 6, 8; 8 |
| 71302 | 87.5% | 93.2% | 90.9% | 2.0; 2.7 s | 6, 8, 35; 8 |
| 71303 | 90.7% | 94.0% | 93.1% | 0.9; 1.5 s | none; none |
| 71304 | 88.6% | 91.4% | 89.5% | 1.3; 1.4 s | 6; 6 |

A form that also measured a crawl's surplus by its use gave `giant2` 91.8% to 95.1% on those seeds, and broke rows 8, 8, 35 and 6. It was no better in simulation, and failed two older tests.
[Ten new seeds on busy cores](../runs/recorded-check.md) all failed, and `giant2` fell short in five. Only 91% to 94% of the slots were busy there, which no division can repay.
Three more, with three cores each, all kept their shares: `giant2` had 92.7% to 94.8%, and the worst 91.0%. One of them missed its starts.

**A second tracing** listed every stall of the two crawls that cannot be repaid. It found [724](724-long-visit-seems-to-hang.md), [725](725-hand-over-waits-for-held-pack.md), and that giants [crowded them out](../140-crawls-that-cannot-be-repaid.md) for seconds after each fault.
Row 145 was [723](723-name-waits-for-unsent-twin.md). Coordinators that convene now also share one proof of each gateway, and hurry their first marks. What those two gain was not measured.
With all that, [six of eleven new seeds](../runs/recorded-check.md) passed.

**What stays.**
- A crawl whose demand is met can never be repaid. Restarts of the coordinators cost it 2 to 4 points, and lost holders up to as much again. In 71304 it lost 4 more, since its next holder found no copy of its log while the store was away.
- A crawl that moves to a worker which is cut from the store stands still until another is known to reach that.
- A crawl may begin before the store has it, and is gone if all coordinators then lose their disks, which breaks row 25. It was never confirmed, and row 78 demands such starts.
- Coordinators that convene at a slow store take 4 to 8 s to have a leader, since they compare their stores and then open an epoch, by about ten requests in a row. Each guards against a loss. Any restore also waits a second, as notice to coordinators that it may have replaced.
- After a restore, no host is granted until every lease has been heard or has ended.
- On busy cores the coordinators take 3 to 4 s to return, and not 1. Each run has five such restarts or more.

Two further causes of late starts are mended, as [719](719-lossy-leader-stays.md) and [720](720-convening-waits-in-vain.md). With those, four of ten new seeds passed.

**Cost.** In the simulations' calm cases the worst share is 98.7% on average, where it was 98.8%. With the new order of [714](714-shares-at-scale.md), they make about a tenth more loans.

**Test.** The five of `internal/share/repay_test.go`. These two in `internal/faulttest` are expected to fail:
`TestCrawlsStartInTimeWhileCoordinatorsConveneWithAVerySlowStore` and `TestACrawlFetchesOnThoughItsHolderAndStandbyDieWhileTheStoreIsAway`.
