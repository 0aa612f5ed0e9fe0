# 107. Only what is new

## The problem
At 2d4cedb, an outlet that lists 30 articles and adds one cost 1,155 requests and 86 MB in each run of a schedule. 40 requests and 2.8 MB would do.
Deduplication saved the store's room, but not the site's time. A maintenance page in one run made the next store everything.

## The design
A worker looks up each link of a page in the collection's index, and drops those that have a good capture (`worker/pipeline/onlynew.go`), as it does for a retry.
Nothing else knows of a skipped link, so it is in no count but `skips`. Ages count from the time in the crawl's id, so that workers and renderers agree on them.
The renderer answers the browser from the collection by the same rule.

That much loses things in four ways.

| what is lost | why | what we do |
|---|---|---|
| an image that failed under a saved article | the article is skipped, so nobody meets the image again | take up *leftovers*, below |
| the news on a front page that scripts build | its list is JSON, an embed, and so up to a day old | always fetch a seed's frames and data |
| a font, once an old run is deleted | only the skipped style sheet names it | read a skipped embed that has links from the archive, and judge those too |
| a feed behind a permanent redirect, or served as plain text | the index has only a status and a type | read such a capture, and see where it leads |

## Leftovers
None of the first three was built.

| option | why not |
|---|---|
| read every skipped page from the archive | right by construction, but without `max_depth` each run walks the whole collection. It misses articles that have left the front page |
| a row in the index from each page to its failures | an archive knows only a URL's first referrer, and chains through style sheets and redirects cross the batches that rows are made from |
| carry each run's failures into the next | what fails for good piles up, unless records count the tries. One run that a limit cuts short breaks the chain |
| **look back from the seed** | chosen |

A seed is always fetched, and its captures in the index are the list of earlier runs, with or without a schedule. A run reads the own index of the last eight, and of the 16th, 32nd, 64th and 128th.
It adds what failed there and is still missing. A failure counts only in the crawl that has its referrer, so each gets twelve tries, ever more rarely, and no state is kept.
If that crawl was cut short, or could not render a page, its pages are read from the archive for their embeds, and rendered from there. They are not fetched again.

## Measured
`journal/experiments/107-watch.py bin/fairshare` watches two outlets every minute on a real cluster with Chromium, and keeps runs for 86 s. This is one run of it at 422d462, on three shared cores.

| run | new articles | killed in it | plain outlet: requests, MB | built by a script |
|---|---|---|---|---|
| 0 | 30 and 3 | | 1,155, 83.4 | 118, 8.3 |
| 1 | 1 | | **40, 2.8** | 41, 2.8 |
| 2 | 1 | a worker | 82, 2.9 | 42, 2.8 |
| 3 | 1 | the coordinator | 40, 2.8 | 41, 2.8 |
| 4 | 1 | a worker | 87, 2.9 | 42, 2.8 |
| 5 | 0 | the coordinator | 3, 0.0 | 3, 0.0 |

Runs 2 and 4 fetched the 42 shared files again, since the run that had them had been pruned. That happens only if `keep_days` is shorter than `embeds_s`.
Afterwards each of the 41 articles had one capture, and their 2,959 URLs replayed byte for byte from public links. [108](108-deleting-and-pruning-runs.md) has the simulated week.

## Wrong guesses
- We took an article for whole once its failed image had been fetched. Its link still showed the error, since that was the nearest capture. A public link to an embed's error now gives the next good capture.
  A tool that reads the records themselves, by the tenant's `/cdx`, still finds the error first.
- All simulations passed while the first real run skipped nothing. It used the operator's token, and workers know no tenant for the operator's crawls. A collection that is not found counts as empty, which hid it.
- We took a feed's type and links for enough to know it by. One served as HTML, or one of a vague type that was empty at first, was never fetched again. An alias looked like any 302, so the next run fetched its article a second time.
  Reading every skipped page would have told, at the cost that we rejected above. Records and entries now have a kind, `list` or `alias`.
- We took an embed for no page. A report that a front page both framed and linked is recorded as an embed, and `keep_days` dropped it. A site's own frames, and PDFs, now stay like pages.
