# 134. What the fixes of format 9 cost

Each file in [bugs](bugs) has its own fix's cost. This is their sum on the main job.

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

That workload has no depth, no browser and no outage of the store. [Shallow crawls](bugs/613-counts-not-exact.md) pay far more. `ordinary-day` and the news page have not been timed.
