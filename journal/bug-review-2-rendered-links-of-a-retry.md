# review 2: a retry followed its scripts' links to old pages if one lookup failed

**How it showed.** A review found it. [A worker waits](bug-ledger-4-retry-in-an-outage.md) while the retried crawl cannot be read, but a renderer took every link of the round for new, and the retry saved those pages again.
If the old crawl had been deleted, each round also kept its browser's turn for seconds, while the lookup tried again.

**The cause.** The renderer used the lookup that is meant for deduplication, and ignored its error.

**The fix.** The round fails unless the lookup is sure, and the holder calls again. A crawl that is deleted, or whose record is damaged, is passed over at once.

**Test.** `TestARetrysRoundTakesNoLinkForNewUnlessTheOldCrawlLacksItOrIsGone` in `renderer`.

**The cost.** A retry's round that finds new links makes one more call to a coordinator for each old crawl. If rounds fail for all of `embed_wait_s`, the pages are given up with a warning, as in any outage.

**Checked independently,** by review of whether a round can fail for ever, and by undoing the fix, which fails the test.
