# 113. A cancelled crawl's archive and counts are not final

Status: partly mended
Still wrong: `discovered` stays too low if a large crawl is cancelled while its worker is frozen, or ends before its seed list is read.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a cancelled crawl whose download had 6 pages, and later 104; and 495,001 URLs discovered of 635,001.

**Cause.** The state was shown at once, and the head only once it was witnessed. Nobody counts a fenced holder's late links, or unread seeds.

**Fix.** Such a crawl's outputs and its retry get 503 until the store has its last head. The counts were not attempted.

**Cost.** No download of a crawl that was cancelled in an outage, until that ends.

**Test.** `TestACancelledCrawlSaysThatItMayGrowUntilTheStoreHasItsLastPages` in `internal/ledger/witness`.
