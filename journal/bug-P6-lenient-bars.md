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
`orders-in-faults` can have no such bar, since the audit finds no crawl in it to judge over five minutes. No workload has one for recovery.
`shared-host` keeps the 85% that it always had, since 90% of 80 s is not what is promised. Checked independently, its worst crawl (87.6%) had a turn every 6 s, so one turn was 8% of its due.
One came 0.4 s before the window, the next was due just after it, and a killed worker cut another short. In five minutes a turn is 2%.
The lab counts seconds without a quorum against shares, so its marked workloads ask for more than the promise does.
