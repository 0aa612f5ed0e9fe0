# 384. Three small faults of repairs

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a crawl from before format 8 that was deleted without a refusal although its record was damaged, which erased its originals. A collection went on listing pruned captures after a lost listing had been put back. A restore that lacked a pair of the ledger's objects named the wrong one.

**Cause.** The first had no entry, which was read as no needs. A table stayed damaged for as long as the cache knew it, although nothing makes a listing again. The error named the last object.

**Fix.** Such a deletion needs `--discard`, a listing is tried again after 30 s, and the error names the object after the gap.

**Cost.** None.

**Test.** `TestAListingThatIsPutBackIsUsedAgain` in `internal/faulttest`, and `TestAnOlderReleasesCrawlWhoseRecordIsMissingIsNamedUntilItIsRestoredOrDeleted` in `internal/coordinator/upkeep`. The error's text has none.
