# 108. Deleting and pruning runs

## The problem
A run with `only_new` replays from the embeds of earlier runs, and one that is deduplicated against its collection from their originals. Deletion knew only chains, in which a crawl has one base.
`keep_days` must also keep each page's last capture, and keep it findable, although its run is gone.

## How deletion knows what is needed
Only the last was built.

| option | why not |
|---|---|
| keep all embeds of a deleted run | they are nearly all of its bytes, so a tenant at its quota could free nothing |
| write a revisit for each skipped embed | every run would stand alone, but the archive would show captures that never happened |
| search the collection's index at each deletion | a skipped embed leaves no trace there, and crawls move between collections |
| **each crawl's head lists the records that it relies on** | chosen |

These *needs* are runs of offsets, by crawl, and are committed with the pages. Neighbouring runs are joined as they grow many, and a crawl that names 256 others fetches and stores the rest itself. So they stay within about 16 KB.
When a crawl retires, each need becomes a row of the catalog under the crawl that is needed. Examining a deleted crawl is then one scan, and reads no other crawl's index.

A running crawl may have found a record that it has not committed yet. So it never relies on a deleted crawl, and a deleted crawl is not examined while an older reader of its collection runs.
A paused reader holds nothing up, or a tenant that is paused for its quota could not make room. Readers of other collections hold it up for ten minutes, in case either has just been moved.

## What stays in the collection
A deleted run's pages leave the index at once, and its embeds when it has been examined. A pruned run loses nothing until then, or the next run would fetch its articles again.
Thinning then replaces the crawl's index by a *listing* of the captures that stay, so the collection's index can still be made again from its crawls. If a listing is lost, the records are read.
A thinned crawl's own needs are cut down too. Otherwise each deleted run would pin all that it had ever referred to.

A pruned run with a page that stays keeps all its embeds, since an archive knows only the first page that embeds a file. That suits a watch. It thins a weekly crawl of a whole site poorly, unless that is deduplicated.

## Measured
`FAIRSHARE_TEST_LONG=1 FAIRSHARE_WATCH="OUTLETS HOURS" go test ./internal/faulttest -run OutletsAreWatched -v -timeout 0` runs the real nodes on a simulated clock: every 15 minutes, with `keep_days` 1 and the default politeness and limits.
An article has 36 images, and the shared style sheet changes every other day. In two rounds of five, a worker or the coordinator is killed as the runs begin. At the end, every article and every front page that is left is replayed with its embeds.

| outlets | hours | code | runs | crashes | articles | requests for each, beside five a run | front pages left | articles missing, twice or incomplete |
|---|---|---|---|---|---|---|---|---|
| 40 | 168 | 9dfd5a2 | 27,149 | 294 | 5,883 | 37.8 | 3,865 | 0 |
| 200 | about 103 | bfaada9, with the fix of 1a21eb6 | 83,090 | 159 | 18,747 | 37.7 | 19,461 | 0 |

Each ran once, on three shared cores. Runs are counted as requests for front pages. Four runs in five found nothing new, so with the runs' own requests an article cost about 60.
**200 outlets for a whole week have not been shown.** We ended that run's loop after 53 minutes, and then ran all its checks. Two earlier starts were given up:
the store in memory looked at every object for each listing, and we then cut the outlets from 30 listed articles and 40 shared images to 15 and 8.

## What we had missed, and what is left
- A run that only fetched an image which had failed under an earlier article has no page of its own that stays, so pruning dropped the image. The head now says whether a crawl has taken up leftovers.
- A pruned run with pages keeps a key in the ledger, which counts as 128 bytes of its tenant's 256 MiB. 200 outlets with 20 articles a day fill that in about 17 months. The mark should move to the catalog.
- Those pages cannot be deleted one by one. They are not examined again if a later capture appears.
