# 220. An imported revisit loses an original that lies in a crawl

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** five revisits that replayed until the crawl with their originals was deleted, or their import was moved. Between two imports the same happened if their collection had been deleted before the move.

**Cause.** Replay took any capture for an original, but only imports were matched when they left a collection. And a deleted collection has no index to search.

**Fix.** Any crawl that leaves is matched with the collection's imports, and an import that leaves with its crawls. An import that has not ended counts with the revisits that it has so far. A guest can now have both listed embeds and unlisted originals. In place of a deleted collection, its imports are read, and then its other crawls one by one, for as long as an original is lacking. `keep_days` leaves an edition of which an import has a revisit.

**Cost.** A crawl that lends an original stays whole until the import goes. Moving or deleting a crawl reads its index, and the revisits of its collection's imports. Looking each of those up made a deletion take 1.5 s beside 300,000. So a coordinator caches hashes of what each 1,024 rows of an import want, and reads only the rows that fit. A crawl that shares a logo with all of them still has them all read, so its deletion takes a second. While damage to either hides a loan, [the deleted crawl stays](../170-unknown-means-keep.md). An import that leaves a deleted collection with a revisit whose original is nowhere has the index of each crawl there read, in the background.

**Test.** `TestAnImportedRevisitKeepsItsOriginalInACrawl`, `TestACrawlLendsNoOriginalThatAnotherInTheCollectionHas` and `TestAnImportedRevisitKeepsItsOriginalAfterTheirCollectionIsDeleted` in `internal/faulttest`. Also `TestACrawlLendsOriginalsAfterItsCollectionIsDeleted`. Those in `held_test.go` there are of damage.
