# 280. A broken page, or one that is down

## The problem
At a site that refuses `HEAD`, one broken last page holds a crawl for its whole patience, which is an hour ([bug 607](bugs/607-broken-pages-hold-crawl.md)). An earlier attempt tested the site by `GET` after one minute, and lost a page that was down for 90 s.

## What we tried
[The same tests by `GET`, but only after two minutes](experiments/607-test-by-get-later.patch). All runs were simulated.

| at a site that refuses `HEAD` | today | with the patch |
|---|---|---|
| 1, 4 or 20 last pages always fail | its patience | ends after 2 min 49 s to 3 min 26 s |
| the whole site is down for 30 minutes | not run | saved whole |
| one page of a chain is down for 90 s | saved whole | saved whole |
| the last pages are down for 10 minutes | saved whole | **they are lost**, with a warning |

The patch was not kept, because of the last row.

## Why no further attempt can pass both tests
`TestABrokenLastPageOfASiteThatRefusesHeadHoldsNoCrawl` wants a crawl to end within five minutes if its last page always answers 500.
`TestPagesThatMayNotBeBadWaitForTheHostsPatienceAndNoLonger` wants that page saved if it answers 500 for ten minutes. For those ten minutes both sites give the same answer to every request. So no evidence can tell them apart, and any crawl fails one of the two.

A test by `GET` does tell a site that is down from one page that is down. To use it, somebody must decide that a single page is not worth waiting for, as we have at sites that serve `HEAD`. The patch is that decision. Until then the page is kept, and `host_patience_s` is the setting.

## A wrong guess
We took the 90 s of the earlier attempt for the only obstacle, and chose two minutes to pass it.

## Bug 170
[It](bugs/170-dead-embed-delays-the-end.md) has the same form: a dead site has sent just what a slow one has. Nothing new was tried.
