# The leader's slow moments

## The problem
In `lab run thousand`, status calls took 296 ms at p99 and the slowest starts spent 585 ms in a coordinator, although the leader
used only 1.57 cores. We suspected the mirror's lock, the gate's, etcd's compaction, and whatever grows with the page rate.

## How it was measured
    go test ./internal/coordinator -run xxx -bench DesignTarget -benchtime 1x -v     # GOMAXPROCS and GOGC reach the coordinators

The benchmark now has what it lacked (d6bcc1a): a connection for each worker, 2,000 status calls a second with tenants' tokens, giants
with loans and 200,000 hosts, sealing jobs, and logs for the collector. Its leader is like the real one, with 1.5 cores and a heap of 1.2 GB.
The ledger and the store were in memory. Other work kept the machine's load at 75 to 750, so the benchmark ran at a raised priority,
and **only rows that are side by side should be compared**.

## What it showed
- **Slow calls came in bunches, nearly all while Go collected the leader's heap**: for 0.2 to 0.4 s, every 8 s. An execution trace
  showed goroutines waiting for a processor, and none for 30 ms on the mirror's lock or the gate's. Marking takes one core, and the
  goroutines of 1,000 connections lose about another to assisting it. Every coordinator's reads pass through the leader's raft, so all feel it.
- **The collector of packs read all logs at once**, for more than a second with logs of ten minutes. It allocated so fast that two more collections
  followed within 3 s, and calls took up to 322 ms. It now reads 1,000 logs a second (0c307b2). That ended those
  collections, and the slowest call took 200 ms; at this age of logs it did nothing for the p99.
- **Nothing in the workers' calls grows with pages.** In `lab run design-target --scale 0.02`, at 960 pages a second, the gate got 1 to 4 calls
  a second, which is what new crawls need. Loans never pass the leader, a head is bounded, and rounds bound the commits.

| each a run of a minute | busiest, cores | status p99, ms | start p99, ms |
|---|---|---|---|
| *All on eight CPUs, with the machine at its busiest* | | | |
| four cores for each coordinator | 1.55 | 81 | 203 |
| and logs read at a pace | 1.47 | 95 | 244 |
| and collections begun early, so as to need no assists | 1.45 | 66 | 215 |
| or `GOGC` 1200, for a heap of 4 GB | 1.40 | 72 | 152 |
| *All on eight CPUs, later, alternately* | | | |
| four cores | 1.46; 1.48 | 30; 29 | 66; 53 |
| **eight cores** | 1.58; 1.63 | 24; 28 | 34; 55 |
| *On twenty CPUs, alternately* | | | |
| four cores | 1.66; 1.59 | 24; 23 | 41; 24 |
| **eight cores** | 1.76; 1.66 | 23; 22 | 16; 15 |

## Decision
Eight cores (c156de8), for a tenth of a core more. With CPUs to spare a collection then takes 80 ms, where it took 200. What matters more is that the
cores are really free: four gave 24 ms with CPUs to spare and 95 without. That is probably what `thousand` met, on a machine that was 87% busy.
It was not run again.

**Wrong guesses.** Beginning early did not end the assists. Go makes each goroutine that allocates pay for 64 KB of marking in advance, and we think that
thousands of them ask for more than there is. Collecting a quarter as often left each collection as bad, and tripled the memory.

## What is left
- The leader's profile is flat: about two fifths gRPC, for 3,900 calls a second, and 13% etcd's applying. The gate's hosts are a third of its live heap.
- On S3 the collector costs more than here. A read took 0.2 to 0.3 ms of CPU against a local Ceph, and 10,000 old crawls need up to 670 a second.
  By that estimate, and with the deletes, the leader comes close to two cores.
