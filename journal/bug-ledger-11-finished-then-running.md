# A finished crawl was shown as running again

**How it showed.** In the recorded check, seed 8107, a crawl finished and its webhook was sent. The coordinators then restarted while the store was full, and listed the crawl as running.
It stayed so, and kept its place under `max_running`, until the store had room.

**The cause.** A crawl is shown as finished only once the store has witnessed its last commit. After a restart on a full store, that was judged by comparing the crawl's whole position with the store's copy.
But the new leader drops the log of a sealed crawl, which changes the position without a commit, and a full store can witness nothing.

**The fix.** Only the numbers of commits are compared.

**What shows it.** `TestAFinishedCrawlStaysFinishedWhenItsLogIsDroppedOnAFullStore`.

**The cost** is none.

**Checked independently,** for a finish that is shown with counts that the store lacks. None was found. Counts change only with the number of the commit, and a last commit that a full store lacks
stays hidden through two restarts and the dropping of the log (`TestDroppingItsLogShowsNoFinishThatAFullStoreLacks`).

The test fails with the fix undone. In the same case a cancelled crawl stays cancelled, and its first reads wait for up to a second.
