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
takes longer, although it takes less CPU; we have not found out why.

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
