# 68. Midnight: 30,000 crawls in 30 s

## The problem
After such a burst no crawl started again. `BenchmarkManyCrawls` shows it with three real coordinators, and 250 simulated workers that run real agents.
The gate served calls whose callers had given up after a second. It then had to take each reply back, and got the same request again. Its work for each call also grew with the crawls at a popular host.

## What was changed
Each row adds to those above it. All runs have four cores for the coordinators and the load together, which is too few, so the cores are always full. Each is one run on a shared machine.

| change | calls to the gate that were answered, 20 to 45 s after the burst | new crawls that started then; at p50 |
|---|---|---|
| a22cef2 | 11 of 5,869 | 0 |
| Calls are served in batches, and dropped with under 300 ms left | 1,027 of 5,776 | 631; 18 s |
| [One fair queue](69-one-fair-queue.md), sorted limits, a cheaper plan and fewer standings | 14,689 of 16,899 | 1,883, with a backlog; 6.5 s |
| All that follows | 33,138 of 33,542 | 838; 1.8 s |

- **Batches.** One goroutine takes the calls that wait, and settles each host once for all of them. It runs the timers only afterwards, so an agent whose call waits is not taken for silent.
- **No scans.** The limits of a host's users are in three heaps. The boldest is on top, and the review of silent workers stops at the first that has been heard. It used to walk 11,000 claims eight times a second, and parking one had the host settled anew.
  With the next change, that took the gate from 0.31 cores to 0.19.
- **Ended leases.** Each call under one took the gate's lock and ran its timers, while all other calls queued behind it.
- **Workers wait longer for a slow leader,** up to 2.5 s, and offers for a slow gate. The benchmark's workers still give up after a second.
- **Back pressure.** With short rests, any two hosts on an address take turns, so most of the benchmark's 23,000 pages a second need a ticket. All of a worker's reports went in one call, so a start took as long as the whole backlog.
  Now the gate says how many routine reports a call may have, and the others wait at the worker, where those of one claim count as one. With `-many.quick -many.delay 1s`, answered calls went from 12% to 70%, and starts from 22 s to 7 s at p50.
- **The plan** no longer sorts the crawls that fit at home and will not move: 0.21 cores became 0.14. **Standings** are refreshed less often beyond 10,000 crawls: 0.09 cores became 0.03.

The other queues had less of this fault. The ledger's lanes and the API's limiters already drop callers that have gone, and are bounded. Calls to the store carry their callers' contexts. Admission skipped gone callers but gave them places in its batches, and no longer does.

## Results
| run | cores | the burst's slowest start | new crawls' start at p99, from a minute after the burst |
|---|---|---|---|
| the benchmark, 30,000 crawls | 7 | 2.5 s | 1.5 s |
| the same with short rests and one delay | 7 | 7.3 s | **2.6 s**, and the crawls had 85% of their pages |
| the benchmark at half its size; at a22cef2 | 4 | 0.9 s; 2.1 s | 1.2 s; 2.3 s |
| `midnight-queued`: real processes, 30,000 short crawls, of which 19,806 were queued | 4 | 43 s | 0.08 s |
| `midnight`: real processes, endless crawls, at a fifth of its size | 4 | not recorded | 0.39 s |
| the same at half its size | 7 | 10.6 s | **2.35 s** |

    go test ./internal/coordinator -run xxx -bench ManyCrawls -benchtime 1x -many.crawls 30000 -many.warm 1m
    lab run midnight-queued
    lab run midnight --scale 0.5

Each is one run. The cores were nearly full in all but the two quickest. In the last, two workers renewed their leases late, and the audit faulted one HEAD, which probably followed a request that was cut before its site saw it.

## What was not built
**Reports, plans and renewals by differences.** In the run on seven cores, reports took 0.16 cores, plans 0.18 and the gate 0.25, of the leader's 2.2. A polite crawl's use of slots changes with nearly every report, so exact differences would leave out little.
Only the benchmark's constant reports would have gained. To gain on real ones, quiet crawls would have to report means over longer times, which changes what the planner's corrections rest on.

**Grants for a shared address.** The gate is one thread, which gave the crawls with short rests 18,000 pages a second for 0.7 cores. Crawls on one worker that share an address could take turns there without it. That is the next limit.

## Wrong guesses
- That dropping late calls would be enough. It ended the collapse, but four calls in five still failed.
- That waiters for the gate's lock starved it. It got a quarter of a core because sixteen threads wanted four.
