# 654. A retry holds failed embeds to the rules for pages

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 0 of 20 pictures under `robots: links`, and 3 under `max_pages_per_host: 3`.

**Cause.** They are the retry's seeds, and those rules asked only for the way within the crawl.

**Fix.** One predicate, `isEmbed`, serves robots.txt and the limits, and knows a retry's guests.

**Test.** `TestARetrySparesWhatWereEmbeds` in `internal/partition`.
