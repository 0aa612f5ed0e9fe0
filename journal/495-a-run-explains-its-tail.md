# 495. A run explains its tail, and four judges are mended

**The problem.** In three runs at full size, 16% to 50% of the crawls missed their shares ([370](370-where-the-time-goes.md)). The report named five of them, and could not say why. The record was too large to bring home.
Some of those misses were also the audit's, since it owed crawls what no program could give.

## What the record has now
| | how | other ways |
|---|---|---|
| why a crawl waited | `standing` in the status calls that the lab makes anyway | The workers' logs lie on 50 machines |
| the holder of a small crawl | one more call, 5 s after its submission | The first came after 60 s, when most had ended |
| the round trip | the kernel's time for the handshake, read by the site when it accepts a connection | A later reading has the crawler's delayed acknowledgements in it. The lab's own machine is not where the workers are |
| lookups | each resolver notes the first question about a site, and the first answer with an address | |
| the sites' own stalls | each server notes when a sleep of 50 ms took 200 ms longer | |
| widths | the leader's log lines, which `lab audit --logs` reads | They are only shown. No verdict rests on them |

A synthetic record of 29,000 crawls and 4.3 million requests was judged in 19 s on four busy cores. Its `report.json` had 5 MB.

## The judges that were replaced
The report prints each old figure beside the new one.

| | before | now |
|---|---|---|
| row 145 | The first two aliases are fetched | Any two are, and no third |
| a retry's `HEAD` | only for what it was served | also for what its crawl was served |
| a start | until the first request | less the time from the first question about the name until the address was given. Slow names, which the bar left out, are now in it |
| what a crawl is owed | the site's time and the rest | and one round trip for each request, `--max-width`, and halvings that the sites' log shows to be due |
| a host that politeness keeps busy for over 70% of the run | Its crawls must finish | One that has not must have had 90% of its part of the turns, less one turn, and the host must still be served |

One more change follows the program's politeness: the ideal crawl of a stretch rests at least a second after a refusal ([470](470-judging-a-server-by-its-times.md)).

**A start with a failing name** leaves out the name's outage, and not the crawler's own pause after that.

**A halving is due** when two hosts of an address refuse within 10 s, or when 9 of its last 16 answers have taken twice their sites' usual time for 5 s. At most one is due in 30 s.
It halves all that the crawls could have used, so a cluster that had narrowed the address before gains nothing by that.

**An independent check planted starved crawls that the first form of these judges let pass.** `lab/audit/excuses_test.go` has them, and they fail now:
- A halving for slowness was due again every 30 s, although none helped. A crawl with 62% counted as 103%.
- The cluster's own silence for 5 s made a halving due.
- Two dead sites among 32 made a halving due every 30 s. A crawl with 11% counted as 90.5%.
- A start left out a pause of 295 s that the crawler had made itself.
- At a full host, a crawl that never made a request passed.

Two holes remain. The judge takes two refusing hosts in 10 s for a sign, where the gate wants more. And a full host that serves few of its turns is noticed only by the check of shares.

**Two wrong guesses,** both found by `real-machines`:
- We counted an address's connections only while they were busy. They are also occupied for up to a second of each rest. So the audit took a halved address for twice as wide as it was, and blamed 53 to 62 crawls at crowded addresses in a run, where it now blames 8 to 10.
- We took an answer's time from the site's log alone. A site that stands still does not see a request arrive, so it logs a normal time. A request that it first sees on waking now counts half of that stall.

**Not counted:** the ceilings of a registry's addresses, an address's growth from 8 connections, and the trial halvings of 470. Crawls are owed as much as without those.

## `real-machines`
It has 270 steady crawls and about 100 new ones a minute, with a round trip of 20 ms. The sites pause for 15 s in all, three of four workers for 9 s, and the leader for 15 s. A disk of the store starves for 30 s.
The kernel had no netem, so the delay is a TUN device. It is the same for all packets, so the workload has no far worker ([476](476-turns-for-far-workers.md)). Nor does it slow the nodes' own disks.

Each run had two cores of a shared machine.

| | seed | under 90%, of 270; the worst share | the same by the old judge | starts at p99 | stretch at p99 |
|---|---|---|---|---|---|
| ecf4331f | 82113 | **90; 61.6%** | 117; 53.0% | 0.82 s | 3.7 |
| 13efcafa | 82111 | none; 91.3% | 47; 79.8% | 0.84 s | 2.5 |
| | 82112 | none; 91.9% | 47; 80.9% | 0.79 s | 3.3 |
| | 82113 | none; 91.7% | 58; 79.5% | 0.86 s | 2.8 |

**The passes rest on the new judge.** The sites' pauses make one halving due at each crowded address. The gate finds within 5 to 10 s that it did not help, but keeps it for its 30 s, and light crawls there stand still for up to 20 s.

Three earlier runs, at a94f2572 and together on four cores, failed with 24 to 29 crawls under 90%. Between two requests a crawl lost 67 ms in the median, which is three round trips: each page had a handshake after its rest. At 13efcafa it loses 23 ms.
The two wrong guesses above were mended after those runs, and before the audits in the table.

At first the cached front pages shared their address with as many other sites, and did not mislead ecf4331f. They now have their own.

## Floors of known issues
A workload's `known` excused any figure. It now excuses none that is worse than its floor.

| workload | issue | floor | from |
|---|---|---|---|
| `outages` | 713 | 86% | ecf4331f on two cores: 86.0% and 88.3% |
| `repacked` | 713 | 85.6% | the same, one seed |
| `overlapping-faults` | 713 | 69.4% | the same, one seed |
| `mixed-storm` | 713 | 81.8% | [the whole check](runs/whole-check.md); not run again |
| `failing-parts` | 713 | 75% | the known issue's own figure. It needs separate machines, where it [once had 64.7%](runs/failing-parts.md) |
| `rack` | 168 | 4.5 s | [43](43-the-cost-of-a-polite-page.md); not run again |

The floors rest on few seeds, so another seed may fall below one although nothing has changed.

## Partial answers
`lab/promises` accepted `"partial": true` at any time. It now wants a fault of the store during the call or in the 15 s before. A fault of the coordinators also does, if the call has waited its 4 s.
