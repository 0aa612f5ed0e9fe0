# review 11: an ended crawl showed settings that it never had

**How it showed.** The check of [review 7](bug-review-7-wasapi-before-a-time.md) found it. A crawl with a `delay_ms` of 0 ended, and the operator then set its tenant's `min_delay_ms` to 500.
The crawl was shown with 500 until it retired, and with 0 from then on. So one that had ignored robots.txt could be shown as obeying it.
The other way round, a crawl that tighter bounds had made obey was shown as ignoring it once it had retired.
A retry takes the settings that are shown, and so it was accepted until the old crawl retired, and got 422 afterwards.

**The cause.** A record has the spec that was asked for. The ledger laid the tenant's present bounds over it, whatever the crawl's state, and the catalog laid none.

**The fix.** If the bounds change a crawl's spec at the moment when it ends, its record gets the changed one, as after a `PATCH`. No bounds are laid over an ended crawl.
A retry keeps within the present bounds, as a schedule's run does. Its body is still refused if it asks for more.

**Tests.** `TestAnEndedCrawlShowsTheSettingsWithWhichItEndedWhereverItsRecordIs` in `coordinator/upkeep`, and `TestARetryKeepsWithinBoundsThatWereTightenedSince` in `coordinator/server`.

**The cost.** The end of such a crawl writes its spec once more. No format changes.
A crawl that ended under an older release shows what was asked for, since nothing recorded the bounds of its time.

**Checked independently,** with 40 crawls that finished in one commit under tightened bounds, at seven sizes of spec from 3 KB to 250 KB, on both sides of the size that gets a key of its own. All kept their settings when the bounds were lifted and all disks were lost. Nothing was found.
