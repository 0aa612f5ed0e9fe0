# 134. What the fixes since format 8 cost

Each file in [bugs](bugs) has its own fix's cost. This is their sum on the main job.

## Format 9
`lab run bench --seed 50901` ran at 059d430 and at bc364be6 by turns, three times each, on an idle machine of 32 cores. Every audit passed.

| | 059d430 | bc364be6 |
|---|---|---|
| pages for each CPU-second | 862, 894, 932 | 869, 877, 873 |
| start at p99, ms | 70, 62, 59 | 65, 65, 67 |
| recovery at p99, s | 2.4, 4.3, 4.4 | 4.1, 2.4, 3.8 |
| worst share in 30 s, % | 97.4, 99.4, 96.5 | 99.2, 97.3, 98.3 |
| worst turns at shared hosts, % | 96.4, 96.5, 96.8 | 95.4, 96.0, 95.9 |
| a worker's peak memory, MiB | 165, 168, 167 | 191, 154, 184 |

Only the turns at shared hosts lie outside the old range in every run, by under a point on average. Nothing was tuned.

That workload has no depth, no browser and no outage of the store. [Shallow crawls](bugs/613-counts-not-exact.md) pay far more.

## Format 10
059d430 and bdb5ec7 ran by turns, three times each, on a VM of 32 AMD EPYC cores that ran nothing else. Workloads ran with each commit's own lab.

    lab run bench --seed 51001
    lab run ordinary-day --seed 51002 --set duration=160s --set drain=1s --set watch.sample=0.05
    lab/cost/news PROGRAM

| | 059d430 | bdb5ec7 |
|---|---|---|
| `bench`: pages for each CPU-second | 898, 897, 920 | **696, 839, 846** |
| start at p99, ms | 67, 87, 71 | 89, 85, 73 |
| recovery at p99, s | 4.0, 2.3, 2.5 | **4.2, 4.4, 4.0** |
| worst turns at shared hosts, % | 92.2, 91.9, 92.3 | 90.9, 91.1, 92.0 |
| `ordinary-day`: pages for each CPU-second | 343, 462, 470 | 382, 463, 443 |
| start at p99, ms | 2,610, 77, 85 | 184, 96, 81 |
| a news article, s | 3.96, 3.84, 3.93 | 3.88, 3.84, 3.88 |
| the cores' wait for their host, s | 2,770, 137, 45 | 1,072, 17, 65 |

The host was busy in the first pair. In the others a CPU-second saves 7% fewer pages in `bench`, and 3% fewer in `ordinary-day`. A recovery's p99 is the slowest of six to ten.
Every audit of `bench` passed. All six of `ordinary-day` failed the checks of finishing and of shares, which need a longer run, and no other.

## Format 11
The commands, the kind of machine and the audits' verdicts are the same.

| | 059d430 | 82867668 |
|---|---|---|
| `bench`: pages for each CPU-second | 866, 903, 908 | **826, 852, 890** |
| start at p99, ms | 68, 91, 92 | 92, 74, 90 |
| recovery at p99, s | 3.9, 4.3, 4.1 | 4.2, 4.3, 3.7 |
| `ordinary-day`: pages for each CPU-second | 396, 467, 470 | **426, 432, 440** |
| start at p99, ms | 86, 104, 99 | 120, 88, 102 |
| a news article, s | 3.98, 3.89, 3.85 | 3.84, 3.99, 3.93 |
| the cores' wait for their host, s | 294, 11, 50 | 33, 19, 13 |
