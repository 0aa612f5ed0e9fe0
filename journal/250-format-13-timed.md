# 250. Format 13, timed

Unless a section says otherwise, the runs were on a VM of 32 AMD EPYC cores that ran nothing else, with the old and the new version in turn.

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

## Rendered pages
`lab/cost/render` had twelve cores for each site. The new version is c5143cd5, which lacks [the fix of 2386](bugs/2386-a-link-that-all-pages-share.md). The host was short of CPU in all runs of the old version, and in the first of the new.

| | 76ead242 | c5143cd5 |
|---|---|---|
| Next.js, CPU-seconds | 431, 445, 467 | 68, 45, 48 |
| Next.js, wait in seconds | 133, 140, 144 | 38.8, 38.7, 38.2 |
| WordPress, CPU-seconds a page | 1.76, 1.89, 1.96 | 0.177, 0.150, 0.119 |
| one article, wait in seconds | 7.1, 8.1, 6.2, 5.1, 5.8, 4.9 | 3.6, 3.5, 2.7, 3.4, 3.4, 3.0 |

The Next.js site costs about a ninth, where the aim is a twelfth.

## The strict check
These runs were not on that VM. Seeds 130101 to 130107 of `lab/promises/check.sh --strict --with all --calm 85` ran at da5d6a41, each on three cores of a machine that also ran other tests.
No run saw a breach. The worst shares were 93.6%, 93.5%, 92.5%, 92.9%, 94.1%, 91.8% and 93.3%. Seven seeds are too few for `--pool`, so the p99 of starts among faults has no verdict.
