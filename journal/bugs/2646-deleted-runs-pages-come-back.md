# 2646. A watch fetches again the pages of two runs that were both deleted

Status: mended

**Found by** an independent check with real processes. No release promised otherwise.

**Showed as** 8 of 12 withdrawn articles back in the collection. One run had left their links in the backlog, the next had saved them, and a user had deleted first the second run and then the first.

**Cause.** A claim ends with the run that found the link, but an entry of the list does not. The link was an entry if another crawl had ended between the two deletions, or if the saver was deleted before the leader had added it to the backlog.

**Fix.** An entry notes that its saver has left, as it notes that its finder has. With both notes it is forgotten. A later crawl that leaves the link pending takes the first note off.

**Test.** `TestAWatchDoesNotFetchAgainWhatOnlyDeletedRunsKnewOfWheneverTheBacklogHearsOfIt` in `internal/faulttest`.
