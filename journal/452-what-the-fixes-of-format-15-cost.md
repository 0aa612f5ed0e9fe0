# 452. What the fixes of format 15 cost

A WordPress site of 136 pages now takes five times the CPU and 2.4 times the wait. The other cases show no change beyond their spread.

The old version is ecf4331f, and the new one is b17929d8. They took turns on an idle VM of 32 cores (AMD EPYC), three runs each. The tables have every timed run, in order.

## Rendered pages
Since [451](451-sampling-begins-after-500-pages.md), a crawl runs every page with scripts until it has run 500.

The two sites were crawled at the same time, each by its own cluster on twelve cores, with Chromium 156. One crawl of WordPress beforehand filled the server's cache of PHP's answers.

    lab/sites/heavy/build.sh /tmp/heavy
    lab/cost/render --dir /tmp/heavy --bin OLD wordpress    # not timed
    mkdir /tmp/heavy2 && cp -a /tmp/heavy/wp /tmp/heavy2/ && ln -s /tmp/heavy/next /tmp/heavy2/next

    taskset -c 0-11 lab/cost/render --dir /tmp/heavy2 --bin PROGRAM news &
    taskset -c 16-27 lab/cost/render --dir /tmp/heavy --bin PROGRAM wordpress article

| | ecf4331f | b17929d8 |
|---|---|---|
| WordPress, 136 pages, CPU-seconds | 20.9, 17.6, 17.4 | **92.1, 86.4, 86.9** |
| the same, for a page | 0.154, 0.129, 0.128 | **0.677, 0.636, 0.639** |
| WordPress, wait in seconds | 14.1, 14.0, 13.6 | **34.1, 32.1, 33.6** |
| WordPress, URLs saved | 684, 682, 684 | 684, 684, 684 |
| Next.js, 35 pages, CPU-seconds | 53.7, 48.3, 52.7 | 48.8, 54.3, 53.7 |
| Next.js, wait in seconds | 38.2, 38.2, 38.7 | 38.7, 38.7, 38.2 |
| Next.js, URLs saved | 276, 276, 276 | 276, 276, 276 |
| one article, CPU-seconds | 1.7, 1.4, 1.6 | 1.6, 1.5, 1.6 |
| one article, wait in seconds | 3.2, 2.8, 3.2 | 3.2, 3.1, 2.9 |

The renderer and its browsers account for 98% of WordPress's added CPU. A page now misses its aim of 0.15 CPU-seconds fourfold. That crawl has no delay between requests, so its wait shows the rendering. The Next.js crawl has the default delay.

On this WordPress site the added work saved at most two more URLs. We keep the rule for the sites at which [sampling lost files](bugs/4406-sampling-passes-over-pages.md).

## The benchmark
It had all 32 cores, no renderer, and a network with only loopback. Each version ran with its own `lab`. Every audit passed.

    lab run bench --seed 71011 --binary PROGRAM

| | ecf4331f | b17929d8 |
|---|---|---|
| pages per CPU-second | 766, 765, 719 | 760, 743, 742 |
| start at p99, ms | 38, 20, 20 | 23, 21, 16 |
| slowest start, ms | 52, 27, 110 | 105, 51, 27 |
| recovery at p50, s | 1.87, 2.07, 2.10 | 1.87, 2.18, 2.01 |
| recovery at p99, s | 3.87, 4.30, 4.38 | 3.97, 4.08, 4.07 |
| worst share in 30 s | 96.2%, 95.6%, 95.7% | 95.3%, 96.1%, 95.7% |

The median of pages per CPU-second is 3% lower, which lies within the old version's range. Three runs cannot tell a cost of that size from noise.

## What was not measured
- The fixes that came after b17929d8.
- Each fix by itself. We put WordPress's cost down to the rule of 451, but ran no build that lacks only that rule.
- A crawl of more than 500 pages with scripts, where sampling begins, and WordPress with the default delay.
- Many crawls that compete for browsers, as in `lab run rendering`, and `lab run news-day`.
- Memory, slow disks, a remote store, and clusters of several machines.
- Backups, pruning, search, replay and downloads, which other fixes changed.
