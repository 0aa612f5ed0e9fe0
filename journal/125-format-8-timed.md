# 125. Format 8 against two earlier versions

The wait for a news page, recovery and the CPU of a real URL have all fallen since 2d4cedb. **A standard page on small workers has become dearer**, and of the aims only those for the news page and for large files are met.

Each pair of versions ran alternately, three times and without a warm-up, on a VM of 32 AMD EPYC cores that ran nothing else. Every run is given, in its order. Workloads ran with each commit's own lab.

## The ordinary day
    lab run ordinary-day --seed 46602 --set duration=160s --set drain=1s --set watch.sample=0.05

| | 2d4cedb | 9cda465 |
|---|---|---|
| pages a second | 3,579, 5,509, 5,335 | 5,293, 5,122, 5,172 |
| pages per CPU-second | 282, 507, 484 | **438, 422, 412** |
| the workers' CPU, s | 1,699, 1,384, 1,397 | 1,570, 1,561, 1,624 |
| the coordinators' CPU, s | 346, 365, 379 | 374, 392, 398 |
| start at p50, ms | 303, 13, 12 | 16, 16, 17 |
| start at p99, ms | 2,080, 164, 160 | 83, 95, 144 |
| status at p99, ms | 623, 49, 47 | 26, 31, 49 |
| a coordinator's peak MiB | 674, 635, 676 | 819, 815, 808 |
| a worker's peak MiB | 129, 161, 154 | 153, 147, 150 |

In the first run of 2d4cedb the VM's cores waited 2,715 s for their host, and in no other run more than 74 s. Against the other two, a CPU-second saves 14% fewer pages. Nearly all of that is in the workers, and we have not profiled it.
All six runs failed the checks of finishing and of shares in five minutes, which need a longer run, and no other.

## A lost rack
    lab run rack --seed 46603 --set duration=100s --set watch.partitions=8s --set watch.sample=0.25 --set 'faults=[
        {at: 50s, do: kill, target: rack, group: giant, disk: wipe, for: 12s},
        {at: 85s, do: kill, target: rack, group: giant, disk: wipe}, {at: 85s, do: kill, target: leader}]'

The first fault takes about 500 crawls' holders, and the second about 600. All six audits passed but for the known miss of recovery.

| | 2d4cedb | 314992e |
|---|---|---|
| a rack: recovery at p50, s | 3.82, 3.94, 3.94 | 2.36, 2.33, 2.28 |
| at p99 | 4.21, 4.49, 4.37 | 2.98, **4.11, 3.76** |
| the slowest | 4.26, 4.86, 4.42 | 4.60, 5.23, 5.15 |
| with the leader: at p50 | 7.07, 6.43, 6.79 | 4.17, 4.06, 3.05 |
| at p99 | 7.60, 6.82, 7.42 | **4.75, 4.44, 3.61** |
| the slowest | 8.24, 8.14, 8.51 | 5.54, 5.24, 4.56 |
| start at p99, s | 0.80, 0.83, 0.40 | 0.93, 1.15, 0.82 |
| the slowest start | 1.97, 1.33, 1.07 | 1.56, **3.19**, 0.96 |
| status at p99, s | 0.78, 0.92, 0.50 | 1.58, 1.75, 0.63 |
| pages per CPU-second | 386, 422, 461 | 358, 393, 407 |

## A real URL
This and the next two sections ran side by side, each on cores of its own, with the scripts of 314992e. The host was busiest in the first run of 314992e.

    lab/cost/compare --bin PROGRAM --check --peer floor --peer wget2 fast
    lab/cost/compare --bin PROGRAM --check polite large
    lab/cost/compare --peer wget --peer spider fast

| | in the runs of 2d4cedb | in those of 314992e |
|---|---|---|
| `fast`, µs for a URL | 2,483, 2,013, 1,932 | 1,639, 1,208, 1,294 |
| the floor | 578, 600, 564 | 627, 515, 571 |
| wget2 | 1,666, 2,101, 1,795 | 2,117, 1,770, 1,893 |
| Wget | 3,967, 4,995, 4,077 | 4,893, 3,865, 4,096 |
| spider, which fetched 51% to 63% of the URLs | 2,571, 2,386, 1,710 | 2,286, 1,958, 1,690 |
| `polite`, µs | 3,104, 2,997, 2,607 | 2,887, 2,340, 2,276 |
| the floor | 789, 888, 815 | 918, 805, 825 |
| `large`, ms | 378, 408, 366 | 171, 142, 156 |
| the floor | 120, 126, 113 | 130, 116, 111 |
| the three as times the floor, by medians | 3.5; 3.7; 3.2 | **2.3; 2.8**; 1.4 |
| what WASAPI's first listing adds, by medians | nothing | 187 µs; 119 µs; 138 ms |
| the worker's highest peak, MiB | 1,242; 517; 115 | 627; 473; 67 |
| KB of archive for a URL in `fast` | 56.3 | 56.2 |

## A news page
The sites are those of [entry 65](65-short-rests.md), and each crawl had 120 s. The script that serves them is not in this repository. No site had two requests open, and `delay_ms` and `Crawl-delay` were kept.

| | 2d4cedb | 314992e |
|---|---|---|
| one article, s | 80.2, 80.1, 80.1 | 4.1, 3.9, 3.9 |
| each of twenty, s | 39.9, 39.8, 39.9, extrapolated | 2.06, 1.96, 1.98 |
| how busy the weak server is | 23.3% in each | 25.1% in each |

## Rendering
The crawls are those of [entry 95](95-a-warm-window.md), and so are the numbers of pages, which we did not count again. The targets are 0.34 and 0.25 of what a page of Next.js costs 2d4cedb, so 0.35 and 0.26 CPU-seconds.

| | 2d4cedb | 314992e |
|---|---|---|
| Next.js, CPU-seconds | 45.7, 57.6, 46.5 | 31.3, 20.4, 22.7 |
| for each of 45 pages; of 49 | 1.02, 1.28, 1.03 | **0.64, 0.42, 0.46** |
| React with GraphQL, CPU-seconds | 19.5, 22.5, 18.2 | 22.3, 15.6, 16.5 |
| for each of 50 pages | | **0.45, 0.31, 0.33** |
| a reader's steps that work in replay, of 12 | 3 in each | 12 in each |

## The first working version
    lab run bench --seed 46601

This ran twice, for 21e83bd and then for 314992e. All audits passed. The second time, the cores waited for their host for 316, 50 and 11 s in the runs of f51a815, and for 208, 3 and 0 s in the others.
That favours the new version, and the first comparison shows no clear gain in pages per CPU-second.

| | f51a815 | 21e83bd | f51a815 again | 314992e |
|---|---|---|---|---|
| start at p50, ms | 10, 10, 10 | 14, 15, 15 | 25, 14, 12 | 33, 14, 15 |
| start at p99, ms | 61, 59, 80 | 61, 65, 59 | 116, 88, 84 | 114, 59, 57 |
| recovery at p50, s | 3.62, 3.48, 3.70 | 2.21, 2.12, 1.81 | 3.40, 3.39, 3.42 | 1.87, 1.97, 2.18 |
| recovery at p99, s | 4.37, 4.27, 3.90 | 3.87, 4.48, 2.35 | 4.28, 4.09, 4.33 | 3.73, 4.46, 4.67 |
| worst share in 30 s, % | 87.6, 90.6, 79.8 | 96.8, 95.4, 96.7 | 93.7, 94.4, 95.3 | 96.8, 95.3, 96.3 |
| status at p99, ms | 8, 8, 7 | 22, 23, 23 | 52, 15, 10 | 32, 23, 23 |
| pages per CPU-second | 758, 773, 766 | 838, 779, 768 | 606, 626, 687 | 602, 790, 790 |
| a coordinator's peak MiB | 70 | 167 to 174 | 71, 71, 69 | 176, 174, 169 |
| the store's size, in times the archives | | | 1.07, 1.07, 1.08 | 1.35, 1.51, 1.53 |
