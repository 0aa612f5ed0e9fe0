# 222. A long crawl holds the room of all that are deleted in its collection

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** a crawl that was still charged 150 s after its deletion, and was freed within 25 s of suspending an unrelated one.

**Cause.** A running crawl may have found a record that it has not committed yet, and no commit says since when its holder has looked only at a later state of the collection. So `mayHaveRead` holds until the holder changes.

**Fix.** The leader asks the holder to yield: to commit what it has and release the crawl, which stays running (`Tx.AskReadersToYield`). That is what a moment's suspension did. A bound in time would lose the embeds of a holder that stalls for longer. A mark in each commit would disturb nothing, but would have to follow every visit, borrower and render that is under way.

**Cost.** The running crawl opens again, at most once in ten minutes. A pruned run waits six hours before it asks that, since a watch prunes all day.

**Test.** `TestDeletingFreesRoomBesideARunningCrawlOfAnotherSite` and `TestARunningCrawlKeepsTheEmbedsOfADeletedOneThatItHasFoundBeforeItYields` in `internal/faulttest`.
