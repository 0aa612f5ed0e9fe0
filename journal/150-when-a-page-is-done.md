# 150. When a page is done

## The problem
`only_new` skips a saved page, and with it all that the page leads to. [107](107-only-what-is-new.md) took up only what had failed, and the embeds of a run that was cut short.
So a watch lost for good the links that a limit left pending ([251](bugs/251-watch-never-carries-on.md)), passing redirects and inner pages' feeds ([252](bugs/252-only-new-never-returns.md)), and what a narrower crawl had not followed ([253](bugs/253-narrow-crawl-hides-links.md)).

## Options
Only the chosen ones were built.

| option | verdict |
|---|---|
| walk through every skipped page | Without `max_depth` each run reads the whole collection, and asks for all its dead links. It misses what has left the front page |
| fetch again every page that is not done | A watch that is always cut would spend each run on the same pages. **Chosen for narrower crawls**, where one fetch settles it |
| write the pending links into the archive | There may be millions, and a cancelled crawl has no worker to write them |
| read a cut run's pages again, on the schedule of failures | After eight runs the backlog would wait for the 16th, and each page would be read twelve times |
| read them in the next run, which hands on what it does not finish | **Chosen for cut runs.** A run's needs already name the runs from which it took something, so nothing new is stored |

A link counts as pending only if nobody has asked for it since, or dead links would use up every run. If it then fails, the run that first asked for it counts its tries.
Reading takes at most half of `max_seconds`. The links wait until the run has nothing new left, and the latest run's go first.

Reading every feed that was ever found would cost a request in each run for each article of a WordPress site. So a feed is dropped if it lists only its own page, or if the seed linked to that page and has ceased to.

## Measured
`go test ./internal/faulttest -v -run CarryOnWhere` has 30 articles with a picture each behind a section, to which only the first run finds a link. Each is saved once, and whole.

| limit | runs |
|---|---|
| `max_seconds` 8 | 6 |
| `max_pages_per_host` 6 | 9 |
| `max_pages` 8 | 12 |
| `max_bytes` 9000 | 16 |

We have not measured the reading on a large backlog.

## Wrong guesses
We queued the backlog right behind the seed's own links, and so before those of its feeds. Under `max_pages` a watch then saved none of each day's news.

We first meant to fetch again any page that is met nearer to a seed than it was saved. But an article that a feed lists before the front page does is just that, and would have been saved twice. So its links are looked up first.
