# P6: tests and workloads passed while a promise broke

Some had bars below the promised 90%, and no workload could fail on starts among faults.

| where | before | now |
|---|---|---|
| `TestNobodyKeepsAHostFromOthers`, out of slots | 75% | 90%, after [a fix](bug-P1-shares.md) |
| `TestLongDownloadsLeavePartOfAnAddressToOtherTenants` | 85% | 90% |
| the mixes of delays, and rushes with slow messages | benchmarks without a bar | two tests at 90%, expected to fail (P1) |
| starts beside a worker that reaches no site | no test | `TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite`, expected to fail (P2) |
| `lab run shared-host` | 85% of the turns in 80 s | the same, and `shared-host-long` holds five minutes to 90%. In the 80 s, with both faults, the worst crawl had 87.8% |
| `lab run starts-in-faults` | no bar | 2 s at p99, by `judge.starts_in_faults`. Its client now hedges, as the API's guide advises |
| `lab run outages`, `mixed-storm` and `failing-parts` | no bar | 90%, expected to fail (P2), by `judge.known` |
| `lab run repacked` and `overlapping-faults` | no bar | the same. On a machine that was short of CPU, their giants had 71% and 45% |

`TestDelaysThatDoNotFitCostBothCrawlsAlike` keeps 84%, since 85.4% is proved to be the best for its mix.
`orders-in-faults` can have no such bar, since the audit finds no crawl in it to judge over five minutes.
`shared-host` keeps the 85% that it always had, since 90% of 80 s is not what is promised. Checked independently, its worst crawl (87.6%) had a turn every 6 s, so one turn was 8% of its due.
One came 0.4 s before the window, the next was due just after it, and a killed worker cut another short. In five minutes a turn is 2%.
The lab counts seconds without a quorum against shares, so its marked workloads ask for more than the promise does.

## The time to recover
**How it showed.** The audit measured recovery, but no workload could fail on it. Its figure was also wrong, by up to [436 s](../lab/reports/05-separate-vms.md), for a holder that outlasted a fault and lost its crawl later.

**Fix.** `judge.recovery` is the time within which 99 in 100 of the crawls that a fault hit must save again. Each fault is judged by itself, and a run in which no fault hit a holder fails.
A page that the same holder asked for over a second after the fault now ends a recovery too. The five promises name no time, so the bars are [the aims](../docs/results.md#starts-and-recoveries-through-faults): 3 s for a lost rack, and 7 s if the leader goes with it.

| where | bar | measured |
|---|---|---|
| `lab run recovery`, which is new, and part of `lab/check.sh` | 7 s | With seeds 1 and 2, on four cores of a busy machine: 4.1 and 4.3 s for a rack, 4.2 s for a frozen worker, and 6.3 s for a rack with the leader |
| `lab run rack` | 3 s, expected to fail, by `judge.known` | It was not run again. [Earlier runs](38-stalls-through-faults.md#a-lost-rack-the-aim-of-3-s-is-missed) missed the aim |
| `TestACrawlSavesAgainWithinSevenSecondsOfLosingItsHolderWithTheLeader`, on simulated time | 7 s | It passes |
| `TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder`, likewise | 3 s, expected to fail | About 3.8 s |

**Tests** of the judge: `TestRecoveryIsHeldToItsBar`, `TestOneCrawlInAHundredMayRecoverLateFromEachFault` and `TestAHolderThatOutlastsAFaultHasRecoveredWhenItSavesAgain` in `lab/audit`.

Checked independently, those tests fail with the judge, or the change to the figure, undone. No bar was loosened. The figure is the same for a holder that is killed, or frozen until it is replaced, since such a holder asks for nothing.
One that saves a page over a second into a slower fault, and only then loses the crawl, counts as recovered at that page. No workload with the bar has such a fault.
In 300 simulated runs each, a crawl saved again after 5.4 to 6.0 s with the leader lost, and after 3.2 to 4.2 s without. `lab run recovery` passed with seed 3, at 6.04 s for its worst fault.

**Still open.** The aim of 3 s is missed. That would take a lease of about 1.7 s, with which an election could abort every open request.
