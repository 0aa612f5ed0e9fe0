# review 7: WASAPI left out old crawls if it was asked for files before a time

**How it showed.** A review found it, and a local cluster at ffef108 showed it. A tenant's crawl retired, and the cluster was restarted.
Its file was then listed without a filter, but with `crawl-time-before` or `crawl-start-before` the answer was a 200 with a `count` of 0.
So a backup that asked for one month's files lacked, without any error, every crawl that had retired before the coordinator started, or had left its cache.

**The cause.** Such a list begins at the nine characters with which the ids of that time begin. The catalog lists the store only from a whole id, since any other cursor is not one of its own.
It therefore had only the crawls in the ledger and in the cache. The tests of these filters had no others.

**The fix.** The bound is filled up to a whole id. A time that is still to come sets no bound, since one like the year 9999 does not fit into an id.

**Test.** `TestAListThatEndsAtATimeHasTheCrawlsThatOnlyTheStoreKnows` in `coordinator/upkeep`. The same local cluster now lists the file with either filter.

**The cost.** Such a list reads the records that it used to leave out. With no bound but the upper one, those are all of the tenant's older crawls (H8).
Whoever has collected files with one of these filters should list them again.

**Checked independently.** The test fails without the fix, the local cluster lists the file only with it, and L5's two scripts still pass.
`TestEveryCoordinatorFindsTheFilesBetweenAnyTwoTimesWhateverItRecalls` was added, which compares 300 pairs of bounds with a model, for four caches. It fails without the fix too.
On real processes, 658 answers to two tenants and the operator were compared while eight crawls were in the ledger, in the cache, and only in the store: lists, WASAPI, every output, lookups, tenants' use, and repeated keys.
A retry and a deduplicated crawl were made in the first and the last state. That found [review 10](bug-review-10-a-cursor-that-no-page-gave.md) and [review 11](bug-review-11-settings-of-an-ended-crawl.md), and with those mended no answer differed.
Of 555 answers about crawls that f72ae09 had made and retired, only the tenants' `bytes` differed, as [operating.md](../docs/operating.md) says they do. No schedule's runs were among the crawls.
