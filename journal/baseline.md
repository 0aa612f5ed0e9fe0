# The baseline

The tag `baseline` is f51a815, the first version that ran the main job from end to end. **It has no
sealing**, so its cost leaves out work that later versions pay for.

It was run alternately with 02815db on an otherwise idle machine of 32 cores, with the seeds 8101, 8102
and 8103. The later version's lab judged both. Every run is shown, and all twelve passed the audit.

    lab run bench --binary PROGRAM --seed 8101
    lab run cost --binary PROGRAM --seed 8101

| `bench` | f51a815 | 02815db |
|---|---|---|
| start p50, ms | 12; 12; 14 | 9; 9; 10 |
| start p99, ms | 64; 45; 95 | 37; 39; 43 |
| stretch p50 | 0.31; 0.31; 0.31 | 0.30; 0.30; 0.30 |
| stretch p99 | 0.77; 0.90; 0.86 | 0.75; 0.88; 0.84 |
| stretch p99 on shared hosts | 0.88; 1.05; 0.99 | 0.87; 0.95; 0.95 |
| recovery p50, s | 3.69; 3.57; 3.48 | 3.37; 4.00; 3.43 |
| slowest recovery, s | 4.05; 4.40; 3.85 | 3.98; 4.31; 3.94 |
| worst share in 30 seconds, % | 89.5; 94.3; 94.0 | 95.0; 94.6; 95.1 |
| pages per CPU-second | 602; 610; 750 | 921; 969; 1,112 |
| peak memory of a worker, MiB | 136; 150; 174 | 127; 168; 210 |
| peak memory of a coordinator, MiB | 68; 69; 72 | 101; 99; 102 |

| `cost` | f51a815 | 02815db |
|---|---|---|
| pages per CPU-second | 1,843; 2,106; 1,909 | 2,420; 2,381; 2,013 |
| pages a second | 6,550; 7,772; 6,636 | 6,367; 5,811; 6,048 |
| peak memory of a worker, MiB | 232; 219; 249 | 200; 202; 219 |

Two things got worse. Coordinators hold more memory, and so did workers in two runs of `bench`. And `cost`
takes longer, although it takes less CPU; we have not found out why. [It no longer does](#again-at-5abaee1).

## Again, at 4e1e447
The same way, with the seeds 41, 42 and 43. All six runs passed the audit.

| `bench` | f51a815 | 4e1e447 |
|---|---|---|
| start p99, ms | 123; 120; 47 | 120; 99; 46 |
| stretch p99 | 0.89; 0.88; 0.88 | 0.87; 0.86; 0.84 |
| stretch p99 on shared hosts | 4.66; 1.62; 1.03 | 4.46; 1.45; 0.96 |
| slowest recovery, s | 4.27; 4.52; 4.27 | 3.49; 4.04; 3.61 |
| worst share in 30 seconds, % | 88.3; 95.9; 91.8 | 97.4; 96.0; 97.3 |
| pages per CPU-second | 669; 775; 753 | 1,065; 1,085; 1,141 |
| status p99, ms | 6; 7; 6 | 22; 23; 22 |
| peak memory of a coordinator, MiB | 72; 70; 71 | 101; 102; 102 |

Start times have not changed: they follow the seed. Status calls are slower, which is the price of
[fewer rounds of raft](wake-ups.md).

## Again, at 5abaee1
The same way, with the seeds 9101, 9102 and 9103. Each round also ran `cost` with `--out` under `/dev/shm`, to see what the
disk has to do with its speed. All eighteen runs passed the audit.

| `bench` | f51a815 | 5abaee1 |
|---|---|---|
| start p50, ms | 10; 14; 10 | 11; 12; 11 |
| start p99, ms | 43; 116; 63 | 42; 92; 39 |
| stretch p99 | 0.83; 0.90; 0.89 | 0.81; 0.90; 0.89 |
| stretch p99 on shared hosts | 0.98; 2.31; 0.67 | 0.98; 2.12; 0.63 |
| recovery p50, s | 3.45; 3.86; 3.63 | 3.33; 3.52; 3.04 |
| slowest recovery, s | 3.72; 4.54; 4.06 | 4.21; 4.23; 3.36 |
| worst share in 30 seconds, % | 95.8; 88.1; 87.7 | 97.4; 95.4; 97.3 |
| usable slots busy, % | 98.8; 98.8; 98.7 | 99.3; 99.3; 99.2 |
| pages per CPU-second | 731; 754; 647 | 1,049; 1,133; 1,115 |
| status p99, ms | 8; 16; 7 | 23; 23; 22 |
| peak memory of a worker, MiB | 173; 146; 142 | 178; 158; 181 |
| peak memory of a coordinator, MiB | 69; 71; 69 | 106; 105; 102 |

| `cost` | f51a815 | 5abaee1 |
|---|---|---|
| pages per CPU-second | 2,045; 2,116; 2,311 | 2,268; 2,600; 2,509 |
| pages a second | 7,022; 6,667; 6,774 | 8,275; 9,511; 9,302 |
| peak memory of a worker, MiB | 233; 224; 232 | 208; 204; 216 |
| in memory: pages per CPU-second | 2,437; 2,425; 2,486 | 2,165; 2,652; 2,853 |
| in memory: pages a second | 9,183; 6,198; 8,244 | 7,450; 8,830; 10,012 |

`cost` is no longer slower: it was faster in five pairs of the six. In the round of the other pair, the machine's cores waited 36 s
for their host, against 5 s in the baseline's. The baseline's slowest run came in a round in which they waited 30 s. In the other three rounds it was under 4 s.

Why 02815db was slower is still not known, but this rate is a poor measure. It counts until the last crawl ends, and
a few large crawls finish alone: the baseline's slowest run saved 159,000 pages in 20 s, and needed 11 s for the other 35,000.

Status calls and the memory of `bench` are still worse than the baseline's, and so was one slowest recovery.
