# 220. An imported revisit loses an original that lies in a crawl

Status: partly mended
Still wrong: An import's revisits lose originals that lie in an ordinary crawl if that is deleted after their collection was, or while either is damaged.

**Found by** an independent check of schedules and collections.

**Showed as** five revisits that replayed until the crawl with their originals was deleted, or their import was moved. Between two imports the same happened if their collection had been deleted before the move.

**Cause.** Replay took any capture for an original, but only imports were matched when they left a collection. And a deleted collection has no index to search.

**Fix.** Any crawl that leaves is matched with the collection's imports, and an import that leaves with its crawls. An import that has not ended counts with the revisits that it has so far. A guest can now have both listed embeds and unlisted originals. In place of a deleted collection, its imports are read. `keep_days` leaves an edition of which an import has a revisit.

**Cost.** A crawl that lends an original stays whole until the import goes. Moving or deleting a crawl reads its index, and the revisits of its collection's imports. Looking each of those up made a deletion take 1.5 s beside 300,000. So a coordinator caches hashes of what each 1,024 rows of an import want, and reads only the rows that fit. A crawl that shares a logo with all of them still has them all read, so its deletion takes a second. Damage to either does not hold that up, so it can hide a loan. Of a deleted collection, the crawls that are no imports are not read, since there may be millions: move those along with the import.

**Test.** `TestAnImportedRevisitKeepsItsOriginalInACrawl`, `TestACrawlLendsNoOriginalThatAnotherInTheCollectionHas` and `TestAnImportedRevisitKeepsItsOriginalAfterTheirCollectionIsDeleted` in `internal/faulttest`. There `TestACrawlLendsOriginalsAfterItsCollectionIsDeleted` is expected to fail.
