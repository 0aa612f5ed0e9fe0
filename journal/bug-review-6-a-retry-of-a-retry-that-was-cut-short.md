# review 6: a retry skipped links to pages that no crawl had saved

**How it showed.** A review suspected it, and a local cluster showed it. Two pages that link to each other fail. A retry with `max_pages` of 1 asks for one, which fails again.
A retry of that retry saves it, and skips its link to the other as `in_retried_crawl`.

**The cause.** The lookup took any entry of an old crawl for a page that it has, also that of a failure. That is harmless in a first retry, whose seeds are all those failures. But a later one has only the failures of the crawl before it.

**The fix.** An entry that needs a retry counts as not found (`Earlier.TryHas`).

**Test.** `TestARetryTakesNoURLThatWentWrongForOneThatAnOldCrawlHas` in `archive/export`.

**The cost.** A link to one of a retry's own seeds is no longer counted in `skips`. It is dropped like any link that the crawl has seen.
A failed page that no link of the later retry leads to is still not asked for. Retrying the first crawl again gets it.

It was checked independently, by reading, and by undoing the fix, which fails the test.

**Checked independently.** The test fails with the fix undone. On a local cluster, a retry was cut short and then retried twice. Every page was saved, and none that an earlier crawl had was fetched again.
