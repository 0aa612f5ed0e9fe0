# Measurements of format 11

An independent check measured 76ead242 on three to six virtual Xeon cores of a crowded host, where one task's time varied twofold. Trust the counts and ratios more than the times. A single figure is one run.
[The results](../../docs/results.md) have the figures. This page says which earlier claims they overturned.

| the earlier claim | what was measured | why they differ |
|---|---|---|
| wget2 takes 1.46 times our CPU for a URL | wget2 took 3,144 µs beside our 3,195 | The earlier figures are from format 8 and another machine. Format 8 was not run again, so the cause is not known |
| A URL costs 2.3, 2.8 and 1.4 times the floor | 3.3 to 3.8, 3.6 and 1.8 times | The same. Connections are also hardly kept: a polite one carries 1.9 URLs, and the floor's carries 18 |
| A rendered page of Next.js costs 0.42 to 0.64 CPU-seconds | 7 to 12 | The site differs. Each article of this one fetches its comments and repeats 80 menu links, and every round of every page presses every link again |
| "Pages per CPU-second" describes the cluster | On sites with scripts the renderer takes 89% to 97% of the CPU | That figure leaves the renderer out |

The sites for rendering were real WordPress 6.1 and Next.js 15, with made-up content. Those with advertising had a real consent library, Prebid.js and a made-up advertising server. Real advertising is heavier. No live site was measured.

The worst shares of the strict check were 90.7%, 92.9%, 91.3%, 93.5%, 94.3% and 95.4% for the seeds 91001 to 91006, and 86.4% for 91007, which had two cores. From 91003 on, the runs had `--calm 85`.
