# The results as they stood at format 11

This was the page of results until format 12. It compares many commits. [The results](../../docs/results.md) now have only the latest figure of each kind.

Misses are in bold. Each figure names the commit at which it was measured or first recorded. Those of 6dab2e5 are two formats old.
`lab` is `go run ./lab/cmd/lab`, and a workload runs with `lab run NAME`. *Stretch* is a crawl's time divided by the time that it would need alone.
Timings of 314992e and 9cda465 are three runs on an idle VM of 32 cores, in turn with an earlier version. [The journal](../125-format-8-timed.md) has every run and command.

## The wait for a small crawl
An article has 36 pictures of its own, and shares 42 files. Its server takes 50 ms for a page and 10 ms for a file. [The journal](../65-short-rests.md) has the method.

| with the default politeness | measured | aim | commit |
|---|---|---|---|
| one article, from its submission to `finished`; 2d4cedb took 80 s | 3.9 to 4.1 s | 4.5 s | 314992e |
| each of twenty articles | 2.0 to 2.1 s | 2.2 s | 314992e |
| how busy a server is that takes 300 ms for everything | 25% | 30% | 314992e |
| one article beside another crawl of its outlet | 3.8 to 5.6 s; **7 s** after a tenant's first four in a row | 6 s | 3d3023a |

These workloads run small crawls beside giants, on a web like the real one, with 30 workers on 8 cores. Each kills the leader once.

| | measured | aim | commit |
|---|---|---|---|
| `news-day`, [one shortened run](../65-short-rests.md#on-a-busy-cluster): stretch at p99 | **1.38** | 1.2 | cdad4af |
| start at p99, where no name or site holds it up | 47 ms | 100 ms | cdad4af |
| `real-day`, [two runs](real-day.md): stretch at p99 | 1.05; for crawls of 5 to 50 pages, 1.03 and **1.23** | 1.2 | 6dab2e5 |
| start at p99, with sites whose names are slow or fail | **2.9 s** | 2 s | 6dab2e5 |

**One run of `real-day` failed its audit**, since a site saw only two tries of a URL that always fails.

## The cost of a real URL
`lab/cost/compare --bin PROGRAM --check` counts the whole cluster. The *floor* is a minimal crawler that keeps no promise. Ratios are of medians.

| CPU for the mean URL | 314992e | times the floor | with WASAPI's later checksums | aim | 2d4cedb |
|---|---|---|---|---|---|
| at full speed | 1.64, 1.21, 1.29 ms | **2.3** | 2.6 | 2.0 | 3.5 |
| politely | 2.89, 2.34, 2.28 ms | **2.8** | 3.0 | 2.0 | 3.7 |
| large files | 171, 142, 156 ms | 1.4 | 2.5 | 1.5 | 3.2 |

At full speed wget2, which keeps nothing, takes 1.8 to 2.1 ms. That is **1.46** times ours, where the aim is 1.5. Spider takes 1.7 to 2.3 ms, and Wget 3.9 to 4.9.

## The ordinary day
2,000 polite crawls run on 300 small workers.

    lab run ordinary-day --seed 46602 --set duration=160s --set drain=1s --set watch.sample=0.05

| | 9cda465 | aim | 2d4cedb |
|---|---|---|---|
| pages per CPU-second, with the coordinators | **438, 422, 412** | 800 | 282, 507, 484 |
| start at p99, ms | **83, 95, 144** | 50 | 2,080, 164, 160 |

The machine's host was short of CPU in the first run of 2d4cedb. Against the other two, **a CPU-second now saves 14% fewer pages.** So short a run fails the checks of finishing and of shares in five minutes; all others held.
At 6dab2e5 [Heritrix saved](../43-the-cost-of-a-polite-page.md) 119 to 129 pages per CPU-second, on 600 such hosts.

## Shares
| the worst crawl's part of its share in five minutes | measured | aim | commit |
|---|---|---|---|
| `fairness`, [three runs](../31-slots-as-a-mean.md) | 98.4% to 98.9% | 95% | 6dab2e5 |
| `tarpits` and `shared-and-giant`, four runs each | **93.3%** to 97.5%; **87.7%** on a swamped machine | 95% | 6dab2e5 |
| `overload`, [with too little CPU](../78-cpu-as-slots.md), as a part of what is delivered in 50 s | **89%**, and start at p99 is **2.9 s** | 90%; 2 s | 9ecd02a |

## Starts and recoveries through faults
`lab/promises/check.sh --strict --with all` records every call while nodes fail under load, and judges each promise.
At 314992e, **[four seeds of ten](recorded-check.md) passed**, where the aim is nine. In five, a giant got **86.8% to 89.5%** of its share.
On format 9, with a stricter judge and on busy cores, **none of ten passed**, and the worst share was **81.7%**. With three cores each and later fixes, **four of ten passed**, and the worst was **87.4%**.
In [three runs with losses of power](power-loss.md), **none passed on all seven machines**. None of these runs lost or doubled a saved page.

| at p99 | measured | aim | commit |
|---|---|---|---|
| start [round a lost rack, a slow disk or a cut](../38-stalls-through-faults.md), if the client tries the next coordinator after 0.5 s | 0.52 to 0.96 s | 1 s | 6dab2e5 |
| `rack`, shortened: 500 crawls save again after 75 of 300 workers are killed; 2d4cedb took 4.2 to 4.5 s | 2.98, **4.1 and 3.8 s** | 3 s | 314992e |
| the same with the leader; 2d4cedb took 6.8 to 7.6 s | **4.8, 4.4 and 3.6 s** | 3 s | 314992e |

`lab run bench --seed 46601` kills one worker of a small cluster. f51a815 is the first working version. Every audit passed. The host was busy in the first pair of runs.

| | 314992e | f51a815 |
|---|---|---|
| start at p99, ms | 114, 59, 57 | 116, 88, 84 |
| recovery at p50; p99, s | 1.9, 2.0, 2.2; 3.7, 4.5, 4.7 | 3.4, 3.4, 3.4; 4.3, 4.1, 4.3 |
| status at p99, ms | 32, 23, 23 | 52, 15, 10 |
| pages per CPU-second | 602, 790, 790 | 606, 626, 687; 758 to 773 in three earlier runs |

## The design target
`real-target` has 1,000 workers and 10,000 crawls, and loses a rack. It ran at bfaada9 on 44 VMs and at 8f22d80 on 54, whose Ceph kept one copy. A third run was given up when its store stalled.
[The report](design-target.md) has the commands.

| | the two runs | aim |
|---|---|---|
| pages a second | 59,000 and about 57,000 | 50,000 |
| the audit | **280 and 62 of 9,700 crawls missed their shares**, the worst with 64% and 81%. The second run's archives were not checked | clean |
| start | **246 and 328 ms at p50** | 250 ms at p99 |
| status at p99 | **868 and 167 ms** | 50 ms |
| the leader | **2.5 and 2.7 cores** | 1.2 |
| the rack's 2,400 crawls are seen to save again, at p99, by polls 5 s apart | **9.0 and 9.2 s** | 5 s |

In three runs on 300 workers (d62003b, f0ed56c), a rack lost its power together with the leader and a Ceph host. Every audit passed. Its 500 crawls saved again after **7.7, 7.8 and 10.9 s** at p99, where the aim is 7.

`national-day` has 20 million seeds beside the ordinary day, on 20 VMs. The aim is 3,500 pages a second. It saved **1,100** on small workers (3b0e62d), and **1,900** on large ones (59dac26, with the coordinators of 9cda465).
The latter run lost and doubled nothing in 99 archives, but **one giant got 89.8% of its share, and 130 rests were too short.**

## Archives of real sites
At 6dab2e5, `go test ./lab/sites` crawled [seven sites](real-sites.md) that real programs made, such as MediaWiki. With a renderer, each archive held all that an online Chromium asked for; the aim is 99%.
Of a single-page application's 125 files, Heritrix and Wget saved 2, and fairshare without a renderer 4.

At 314992e a rendered page costs **0.42 to 0.64** CPU-seconds on Next.js, and **0.31 to 0.45** on React with GraphQL. The aims are 0.35 and 0.26.

## Large crawls and collections
Each link gives the command.

| | measured | aim | commit |
|---|---|---|---|
| [a frontier of 10 billion made-up URLs](../80-the-seen-set-at-ten-billion.md), without fetching | 3,500 pages a second in 375 MB; **under half of that** if most links cross hosts | 3,500 | 7264ca6 |
| [a lookup](../104-a-collections-index.md) at p99 among 35,000 crawls and 10 million captures | 1.2 to 10 ms; 40 ms while 50 runs a second come and go | 50 ms | 20214b5 |
| [the size of an unchanged site's second crawl](../39-revisits-and-retries.md) | **6.6%** of the first; **14% and 31%** for blogs with tiny pictures | 5% | 6dab2e5 |
| [10,000 schedules due at once](../40-schedules-and-webhooks.md), with the leader killed every 12 s | each run is made once, the last after 61 s | once | 6dab2e5 |
| [pages archived](trouble-and-old-disks.md) through ten minutes of a site's trouble | 100% | 100% | 6dab2e5 |
