# review 31: a route that a seed named was not always rendered

**How it showed.** A review suspected it, and a test showed it. A crawl of `http://h0.test` and `http://h0.test/#/a` finished without rendering `#/a`, and without a warning.
Nor did the retry of a crawl whose seed had a route, and had failed, render that route.

**The cause.** Seeds with one document are one URL, which has the number of the first. Its routes were sought among the seeds that were spelt like that one, but the API keeps seeds as they were typed.
And they were sought among the crawl's own seeds, which in a retry are the URLs that failed, without fragments.

**The fix.** The routes are taken from the seeds that a user gave, also to the crawl that is retried, and are looked up by the normalised document (`routesOf`).

**Test.** `TestASeedsRouteIsRenderedHoweverItsDocumentIsSpeltAndInARetry` in `partition`. Both its cases fail without the fix.

**The cost.** None that was measured. A retry still does not know a seed's route if the seed redirected and only its target failed.
