# 235. Why a crawl on twelve workers seemed slower than on four

## The problem
A cross-linked crawl of uneven domains was reported to save 1,300 pages a second on one worker, 3,900 on four and 1,600 on twelve. It then saved nothing for over 100 s before it ended. The web of that report was not kept.

## The web
    go run ./lab/cmd/lab run cross-linked --set cluster.workers=12

It has 40,000 listed domains with sizes by Zipf's law, and 70,605 URLs. One link in five leads to another domain. One seed in fifty redirects to a domain that is not listed. Most runs were on 16 cores of a machine whose 32 had a load of 60 to 260, so only large differences count.

## The silence at the end is bug 2049
On twelve workers the crawl saved its last page within 35 s, and ended at 169 s. Meanwhile its holder read the saved pages again. [With the links kept](234-links-out-of-scope-are-kept.md), the same crawl ended at 31.6 s, with the same URLs. Without redirected seeds no run had such a silence.

## Twelve workers were hardly ever slower
Seconds from the start of the run until the crawl had ended:

| web | 1 worker | 4 | 12 |
|---|---|---|---|
| `cross-linked`, now | 59.6 | 28.1; 28.4; 30.8 | 27.7; 27.4; 28.0 |
| 100,000 domains and no redirects, before the change | | 58.6 | 47.1 |
| 60 links a page and no latency, now | | 34.6 | 34.8 |

The one exception is a crawl of 34,000 URLs with all nodes on six cores, which ended about a second later on twelve workers. Format 11 had not ended `cross-linked` after 40 s on either cluster, and its best 5 s had 4,600 pages a second on four workers and 6,700 on twelve.

So the fall to 1,600 was **not reproduced**, and nothing was changed for it. Our guess is that the figure was an average over time in which the holder read pages again.

## What limits the crawl now
Twelve workers gain little, because one holder feeds about three borrowers. In a profile of 10 s on twelve workers the holder computed for 6.5 s, and no borrower for more than 2.2 s. The holder spent 2.5 s on results, 0.9 s in the sieve and 0.8 s on lending. Only dividing the crawl among holders lifts that.

The last seconds have about 400 pages a second on any cluster. That is the largest host, with two connections and 5 ms for an answer.

## Wrong guesses
- That eleven borrowers' calls swamp the holder. Calls took 0.6 s of its 6.5 s.
- That shared addresses bring the fall. With them, and 100 links a page, twelve workers saved an uneven 1,400 pages a second and ended at once. That web was not run on four.
