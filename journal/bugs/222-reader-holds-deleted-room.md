# 222. A long crawl holds the room of all that are deleted in its collection

Status: open
Still wrong: A deleted crawl's room is not freed while a crawl with `only_new` or `"dedup_against": "collection"` that began earlier runs in its collection, even on another site. Suspending that for a moment frees it.

**Found by** an independent check of schedules and collections.

**Showed as** a crawl that was still charged 150 s after its deletion, and was freed within 25 s of suspending an unrelated one.

**Cause.** A running crawl may have found a record that it has not committed yet, and no commit says since when its holder has looked only at a later state of the collection. So `mayHaveRead` holds until the holder changes.

**Fix.** None was attempted. A bound in time would lose the embeds of a holder that stalls for longer. Restarting the readers, as on a full store, would disturb them at each pruned run. It needs a mark in each commit.

**Test.** `TestDeletingFreesRoomBesideARunningCrawlOfAnotherSite` in `internal/faulttest` is expected to fail.
