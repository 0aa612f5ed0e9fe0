# 250. Format 13, timed

All runs were on a VM of 32 AMD EPYC cores that ran nothing else, with the old and the new version in turn.

## The divided partition costs nothing
`lab run bench` had 16 of the cores. The new version is d9db9693.

| | 67821301 | d9db9693 |
|---|---|---|
| pages per CPU-second | 533, 595, 612 | 572, 591, 607 |
| start at p99, ms | 59, 46, 50 | 64, 49, 43 |
| worst share in 30 s | 93.8%, 94.6%, 94.8% | 94.6%, 95.0%, 94.8% |

The VM's host was short of CPU during the first pair.

## Why format 12 costs more than format 11
Format 12 saved 5.5% fewer pages per CPU-second than 76ead242. One side-by-side profile of `lab run bench --scale 0.5`, on a busy machine, gave 702 against 731.
About a quarter of the difference lay in two new tests of each link: whether its page calls it a file (`Finder.CallsItFile`), and whether it goes last (`filesLast`).
The first is made for every link to another host, even if that host is in scope. The rest was spread thinly. Nothing was changed.

## A starved disk
`lab run starved-disk` ran beside the benchmark, four runs at a time, each with a random seed and four cores.

| stretch at p99 | twelve runs |
|---|---|
| 67821301 | 19.4, 21.4, 20.5, 21.2, 23.0, 21.7, 21.4, 22.3, 21.1, 20.5, 21.4, 20.3 |
| d9db9693 | 0.68, 0.65, 0.65, 0.66, 0.71, 0.63, 0.67, 0.64, 0.66, 0.69, 0.63, 0.62 |
