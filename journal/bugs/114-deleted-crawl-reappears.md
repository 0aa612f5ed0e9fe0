# 114. A deleted crawl is listed again for a moment

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a crawl in a list 14 s after its deletion.

**Cause.** Readers asked whether it was erased before they read its record, and whether it was kept afterwards.

**Fix.** `Ledger.IsGone` asks both at once, after the read.

**Test.** `TestADeletedCrawlIsNotShownByAReadThatItsErasureOvertakes` in `internal/coordinator/upkeep`.
