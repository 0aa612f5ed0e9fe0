# 297. Steady crawls and lines, in place of one stream for each worker

The code is `steady.go` and `digest.go` in `internal/share`, `lines.go` in `internal/wire/rpc`, and `plan` in `internal/coordinator/upkeep/jobs.go`.

## The problem
The leader took 2.0 cores in `lab run thousand`, where the aim is 1.2. The plan was to replace six kinds of call by one stream for each worker, and to report crawls whose demand is met as a sum.
We first profiled `BenchmarkManyCrawls` in two mixes. The leader took about one core in each.

| part of the leader's CPU | 12,500 crawls with rests of 20 s, on 500 workers | 5,000 busy crawls on 300 |
|---|---|---|
| plans, and taking in reports | 19% | 7% |
| upkeep and the monitor, which mostly go through all running crawls | 19% | 8% |
| gRPC's transport, and protobuf | 21% | 24% |
| etcd | 13% | 16% |
| the gate's decisions | 5% | 16% |

So no cost was much over a fifth, and in the first mix the work for each crawl outweighed the calls.

## What was built
1. **Upkeep paces its surveys.** The search for backlogs went through every running crawl five times a second, though only ended crawls have any. The ledger now lists the crawls that have a log and are not running.
   The plan for sealing looks at all crawls at a rate of 2,000 a second, and at least every 10 s. In between it looks at those that have stopped or are busy.
2. **Steady crawls are only named.** A crawl of up to two slots whose demand is met goes up to 5 s without being described, once over 1,000 crawls run. Other reports only name it, its grant is not sent again, and plans only set its slots aside.
   The worker describes it when its demand, weight, reason or use changes. The leader plans it again when the level, its tenant's total or its worker leaves no room, or when CPU is short anywhere.
3. **A call's stream stays open for the next call** of its method, and is then a *line*. It carries one call at a time, with the call's timeout in front.
4. **The standings travel as a list.** Go's protobuf encodes a map by reflection.

| option | verdict |
|---|---|
| One stream for each worker, with all six calls in two messages a second | Not built. A renewal goes to any coordinator and a report to the leader, so it would be two streams. A renewal could wait behind a large message, and each deadline would need new code. The fault tests drop calls by their methods' names, and could not have stayed as they are. It would save more than lines do, by sending fewer messages. We did not measure how much. |
| A sum for each worker, without names | Not built. A tenant's total weight, a crawl's standing and a crawl's end each need the crawl's name. With names, neither side depends on the other's memory: a leader that does not know a name leaves it out of its answer, and the next report describes the crawl. |
| **Lines, and named crawls** | Chosen. Callers and handlers are unchanged, and no call waits behind another. |

## What it gains
Each column adds to those before it. The coordinators and the load shared three cores of a machine with a load of 200 and more. Builds took turns, and each figure is one run. Runs of one build differ by up to 0.13 cores, so the gain of a single step is barely above the noise, and that of step 4 does not show.

| the leader's cores | before | 1. surveys | 2. steady crawls | 3. lines | 4. the list |
|---|---|---|---|---|---|
| A: 10,000 crawls with rests of 20 s, on 400 workers | 0.85, 0.91, 0.78 | 0.81, 0.73 | 0.69, 0.70, 0.76 | 0.66, 0.60, 0.67 | 0.65, 0.72, 0.67 |
| B: 2,500 busy crawls on 250 workers | 0.99, 1.03, 1.00 | | 0.99, 0.89, 1.02, 0.92 | 0.92 | 0.90, 0.96, 0.85 |

| | before | after |
|---|---|---|
| A: a status call at p99 | 563, 902, 2,441 ms | 789, 363, 751 ms |
| A: a start at p99 | 1,095, 3,483, 5,228 ms | 844, 506, 1,025 ms |
| B: a status call at p99 | 182, 185, 211 ms | 99, 133, 188 ms |
| B: a start at p99 | 499, 547, 657 ms | 383, 476, 504 ms |
| B: the simulated workers' cores | 0.79, 0.83, 0.79 | 0.67, 0.69, 0.64 |

The followers take as much as before. In three runs of A, one each after steps 1, 2 and 3, one or two starts took 20 s, which is one rest. The benchmark had counted those starts twice: see [314](314-a-check-of-lines-and-steady-crawls.md).

    go test ./internal/coordinator -run xxx -bench ManyCrawls -benchtime 1x -many.kill 0 \
        -many.crawls 10000 -many.workers 400 -many.delay 20s -many.new 300 -many.polls 50 -many.fill 1500 -many.warm 12s -many.span 20s   # A
        -many.crawls 2500 -many.workers 250 -many.new 750 -many.polls 125 -many.warm 8s -many.span 15s                                    # B

The benchmark's demands never change, which favours step 2. So we also ran `thousand` at a fiftieth of its size, with real workers and with `describedPerSecond` set to 1. Their reports only named 85% of the crawls.

**The aims are not shown, and probably missed.** The leader takes a fifth less in A and a tenth less in B, where the aims need about two fifths less. Neither `thousand` nor 100,000 crawls fit on three cores. With 20,000 crawls on 800 workers those cores were full, and most leases ended.

## What it costs
- A steady crawl's slots in use are shown as a mean over up to 5 s, and that late.
- When the level falls suddenly, steady crawls keep their slots for one more plan.
- Among over 1,000 crawls, a running crawl's file may be sealed up to 10 s later, or 20 s if it is due for its age.
- A coordinator keeps a goroutine for each idle line, and up to four for each method of a connection.

`TestSharesKeepTheBoundOnRandomMixes` now also runs each mix with steady crawls. In its twelve seeds, the worst share over five minutes moved by 0.4 points at most.
The fault tests have too few crawls for any to be steady. Their short form passed once with `describedPerSecond` set to 1.

## What is left
- The profiles are now flat. In B, the transport has a fifth of the leader's CPU, etcd a quarter and the gate a sixth. Most calls are the gate's, and a ticket still takes both `AwaitGate` and `Gate`.
- Each `Renew` and `Watch` lists all of a worker's assignments. Decoding and comparing those takes about a fifth of a follower in A.
- Three nearly idle coordinators took 0.30 cores before these changes, which do not concern that. The largest parts are raft's rounds and waking threads.

## Wrong guesses
We expected calls to be the largest cost among many quiet crawls. Two loops of upkeep that found nothing to do cost as much as gRPC's whole transport.
