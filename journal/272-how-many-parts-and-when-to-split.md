# 272. A part for every two workers, and a split when shedding is not enough

## The problem
Each part costs CPU of its own: it reads the whole seed list, commits, and mails links. Too few parts leave one holder as the limit. How many should a crawl begin with, and when should a running one get more?

## The measurement
    lab run cross-linked --set cluster.workers=8 --set 'cluster.env=[GOMAXPROCS=1,FAIRSHARE_TEST_PARTS=4]'

At 75fd87c8, each run saved the same 70,605 pages with the same 111,405 requests, and passed the audit. The eight workers, the coordinator and the web shared **four cores** of a machine with a load of 27 to 139. So the times say little, and the figures are CPU seconds. The four settings took turns, three times.

| parts | the busiest worker | all workers | the coordinator | seconds until the end |
|---|---|---|---|---|
| whole | 17.0; 16.5; 17.4 | 49.0; 51.7; 48.8 | 3.0; 3.3; 3.0 | 34; 38; 36 |
| 2 | 12.0; 12.3; 11.9 | 54.5; 55.3; 54.3 | 3.2; 3.2; 3.2 | 30; 31; 32 |
| **4** | **10.5; 9.1; 9.7** | 62.3; 54.8; 63.9 | 3.9; 3.3; 4.0 | 30; 28; 31 |
| 8 | 10.0; 10.1; 11.7 | 66.1; 58.8; 72.3 | 5.3; 4.2; 5.7 | 32; 29; 34 |

With a core for each worker, the busiest one is the limit. It is lowest with a part for every two workers, where it has 57% of the whole crawl's. That costs 6% to 31% more CPU in all, on pages of 2 KB, where fetching is cheapest. A part for every worker costs more and gains nothing.

**Not measured here:** twelve workers on twelve cores against four on four. `lab run divided` is the workload for that.

## The rule at the start
A list of over 100,000 domains gets a part for every two workers, and one for every million seeds if that is more, from 2 to 64. The domains are counted as the list is uploaded, by the counter that already counted its URLs.

## The rule for a split
The planner already moves a hot holder's fetching to borrowers. A split is for good, so it comes only when that has not helped:

- the holder has been allowed fewer than two requests of its own for 10 s;
- 50,000 URLs are pending, and each half would get an eighth of them;
- some worker has CPU to spare for holding.

A partition that has seen 100 million URLs is split in any case, since its seen-set would outgrow a worker's disk.

With three workers, a whole crawl of 20,000 domains and 200 links a page split by itself after 17 s, and both halves split 16 s later. Each half was back after 0.2 to 2.9 s. The crawl ended with exactly its `max_pages` of 150,000, and passed the audit.

## Wrong guesses
- That a worker stops looking spare once a split is ordered for it. It does so only when it has loaded the part, so in that run two splits counted on the same worker. An order now counts for 10 s.
- That a crawl with work in both halves is worth splitting. One hot domain with a few third parties would have been split ten times.

## Shares
`lab run divided-shares` has a crawl with work in five parts beside two with work in one each. In the worst 30 s a crawl had 98.2% of its share, and the median was 99.9%.
