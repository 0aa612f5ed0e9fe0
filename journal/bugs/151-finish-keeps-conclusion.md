# 151. A finish that is taken back keeps its warnings

Status: mended

**Found by** an independent check that recorded clients' calls.

**Showed as** a crawl that saved all 31 URLs after its limit was lifted, and ended with the reason `max_bytes` and `crawl_limit_reached` all the same.

**Cause.** A finish enters what limits have left out into the head. A change can undo a finish that is not yet shown, and left those counts there.

**Fix.** The head keeps what the finish has replaced, and gets it back whenever the crawl is written as not finished.

**Cost.** A few bytes in the record of a crawl that a limit has ended.

**Test.** `TestACrawlThatIsShownAsRunningCanBeStoppedWhileTheStoreIsAway` in `internal/ledger/witness` now has such a finish.
