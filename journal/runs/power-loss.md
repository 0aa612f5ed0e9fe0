# Losses of power, slow disks and clocks that jump

`lab/check-fleet.sh` ran three times on seven VMs: three of four cores with a coordinator and Ceph, three of eight with five workers and a renderer, and one for the sites and users.

**No run lost or doubled a page, lowered a count, or broke fencing or politeness. But none passed on all seven machines.**

Each run had the script's 26 faults. Three were losses of power that dropped unsynced writes: of a rack, of a coordinator with its Ceph host, and of all six machines.
We added two slow disks, of 100 and 30 operations a second for 25 s. With `date -s` we also moved clocks for 7 s: workers' by an hour or a day, and coordinators' by two minutes.

| commit, seed | 5a69b05, 46501 | 1fd667e, 46502 | 314992e, 46503 |
|---|---|---|---|
| crawls; pages saved | 3,423; 662,725 | 3,282; 585,309 | 3,478; 674,441 |
| archived, of the URLs that finished crawls could have | all 123,704 | all 127,458 | all 139,158 |
| the audit | **fails** `answers`, `outputs`, `revisits` | **fails** `schedules`, `revisits` | passes |
| the other six machines | pass | pass | **one fails** |
| recovery: median; p99; longest, in s | 4.8; 46; 165 | 6.8; 163; 289 | 4.5; 45; 413 |
| starts: median; p99 | 0.15 s; 31 s | 0.37 s; 28 s | 0.14 s; 24 s |
| worst share in five minutes; without the cluster's standstill | 78.0%; 88.4% | 77.1%; 88.9% | 80.7%; 90.2% |

The last three rows are only measured, since a fault comes every half minute.

- **The first run failed by the lab's fault.** It deleted crawls that others rest on, since it still expected a refusal, and then missed them.
- **The second failed by the clocks.** The leader's jumped ahead, so 30 schedules made a run early and passed over another. A worker whose clock was a day ahead could not read the store, and saved ten unchanged pages in full.
  The five slowest recoveries were of crawls whose sites had been in trouble while their workers' clocks were ahead. See [the known issues](../../docs/known-issues.md).
- **The third is therefore a milder test of clocks.** Its coordinators' clocks only jumped back, and the audit was told of the workers' jumps. Its longest recovery was not traced.
  One coordinator did not answer within 2 s when it was asked 13 s after a cut of its outgoing calls had ended. Its writes to the ledger were still timing out. The other two served, and we did not find the cause.
