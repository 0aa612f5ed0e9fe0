# 113. A cancelled crawl's archive and counts are not final

Status: partly mended
Still wrong: `discovered` stays too low if a large crawl is cancelled while its worker is frozen, or ends before its seed list is read.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a cancelled crawl whose download had 6 pages, and later 104; 495,001 URLs discovered of 635,001; and 512 of 200,000 listed seeds at `max_pages`.

**Cause.** The state was shown at once, and the head only once it was witnessed. Nobody counts a fenced holder's late links, and nobody counted unread seeds.

**Fix.** Such a crawl's outputs and its retry get 503 until the store has its last head. Showing at least the number of its seeds was built and undone: repeated seeds make that too high, and `TestCrawlsOfSeedListsAreCompleteAmidAStormOfFaults` rightly failed. Adding the unread ones counted 3,583 twice, since a commit can fall into a batch. To read them all would delay the end of a crawl of three pages by minutes.

The late links were not attempted. Only a holder can count them, so either the cancel would not end while no worker is left, or a count that users take for final would grow later. The ledger cannot add them itself either: they are unsieved, so only the seen-set tells how many are distinct, and a count that is too high could never be taken back.

**Cost.** No download of a crawl that was cancelled in an outage, until that ends.

**Test.** `TestACancelledCrawlSaysThatItMayGrowUntilTheStoreHasItsLastPages` in `internal/ledger/witness`. Its script in `lab/bugs` is expected to fail.

**Tried and undone** (d712b46). Reading all seeds before a limit ends a crawl filled its tenant's quota with frontier. Giving a cancelled crawl further holders, which only count, mended the counts. But with the store away, 35 of 540 runs of `TestCancellingALargeCrawlDoesNotWaitForAStoreThatIsAway` then waited over 2 s for the answer. Such a holder should perhaps come only once the cancel is witnessed.
