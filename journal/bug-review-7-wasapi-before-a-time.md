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
