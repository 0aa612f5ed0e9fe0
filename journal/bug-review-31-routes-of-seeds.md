# review 31: a route that a seed named was not always rendered

**How it showed.** A review suspected it, and a test showed it. A crawl of `http://h0.test` and `http://h0.test/#/a` finished without rendering `#/a`, and without a warning.
Nor did the retry of a crawl whose seed had a route, and had failed, render that route.

**The cause.** Seeds with one document are one URL, which has the number of the first. Its routes were sought among the seeds that were spelt like that one, but the API keeps seeds as they were typed.
And they were sought among the crawl's own seeds, which in a retry are the URLs that failed, without fragments.

**The fix.** The routes are taken from the seeds that a user gave, also to the crawl that is retried, and are looked up by the normalised document (`crawl.SeedRoutes`).

**Test.** `TestASeedsRouteIsRenderedHoweverItsDocumentIsSpeltAndInARetry` in `partition`. Both its cases fail without the fix.

**The cost.** None that was measured.

## A seed that redirected, and whose target failed
**How it showed.** With a real browser, `http://old.test/#/a` redirected to `http://new.test/`, which failed. The retry saved that page, did not fetch the data of `#/a`, and gave no warning.

**The cause.** The retry's seed is the target, and the first crawl's seeds name only the document that redirected. Only the old crawl's index says which seed led to the target.

**The fix.** The coordinator adds `http://new.test/#/a` to the retry's own seeds, after all others (`movedRoutes`), and the holder takes routes from those too. A retry of that retry inherits them in the same way.
They are not put among the first crawl's seeds, since those decide where `headers` go. With the same browser, the retry then fetched the data.

**Tests.** `TestARetryKeepsTheRoutesOfASeedWhoseTargetFailed` in `server`, and a third case of the test above. Both fail without the fix.

**The cost.** Such a retry shows one more seed for each route, which has an empty row in its report. A retry has room for 1,000 seeds in 256 KiB, routes included. Beyond that, a redirected seed's routes are still lost.

## Checked independently
This concerns the first fix, the lookup by the normalised document. No fault was found in it. Both its cases fail without it, and the test passed 100 times, and 30 times with `-race -cpu 1`.
The check showed two more ways to lose a route. One is the redirected seed above, which the checker mended, and the other is [review 32](bug-review-32-routes-of-added-seeds.md).

The second fix, for a seed whose target failed, was checked independently too, and no fault was found. Its seeds repeat a URL that is a given seed of the retry already, and they come last, so no other seed changes its kind.
Eight crawls with `headers` were each retried twice: with 999 routes, 900 long ones, three of 200,000 bytes, or odd and repeated ones, and with a short target or one near the longest URL.
Every retry finished, had at most 1,000 seeds in 256 KiB, and asked for exactly what the retry of the same crawl without routes did. None sent `headers` to another host or fetched a saved page. These runs had no browser.
