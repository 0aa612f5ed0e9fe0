# W10: the order in which URLs were found decided what was archived

**How it showed.** With `max_depth` 3, one 503 delayed a page, so its child was first found by a longer way, and a page three links from the seed was missing.
The other case, an image that is also linked to and redirects to another host, had been mended by the rule that such a target is fetched as an embed.

**Cause.** A URL keeps the depth at which it is first found, as the contract says, and a retry lets deeper pages overtake the page that failed.

**Options.** Lowering a saved page's depth means searching it and its descendants again. They may not be fetched again, so they would have to be read back from the archive, with a depth for each URL in the seen-set.
Not fetching deeper pages during a retry would leave nothing to show that the host is well.

**Fix.** Deeper pages are fetched and saved, but their links wait until the page that failed has an outcome. They are committed in the log meanwhile. This applies where `max_depth` is below its default,
for two minutes, and for 512 KiB of links.

**What is left.** Longer trouble, and pages that overtake each other without any failure, on several hosts or connections. `TestTroubleOfAnyLengthDoesNotChangeWhatMaxDepthLetsIn` and
`TestASeedsTargetIsASeedAlthoughItWasSavedBefore` are expected to fail.

**Tests.** `TestPassingTroubleDoesNotChangeWhatMaxDepthLetsIn` and `TestLinksThatWaitForAPageThatAlwaysFailsAreFollowedInTheEnd` in `internal/partition`, and `TestBorrowerPassesOnEveryLinkOfARetriedPage` in `internal/worker/hold`.

**Cost.** In such a crawl a failure can put the next level off by a few seconds, and by two minutes at worst. The log has a new field.

It was checked independently with hundreds of crawls that had a low `max_depth` beside bad pages, and by reading how held links meet limits and changes of holder. Nothing more was found.
