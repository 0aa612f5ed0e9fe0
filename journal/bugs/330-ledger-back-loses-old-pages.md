# 330. Taking the ledger back loses pages that were saved long before

Status: open
Still wrong: If the last changes under `ledger/` must be given up, a crawl that was sealed in them loses its earlier pages too, although its WARC file is still in the store.

**Found by** an independent check of the operator's tools.

**Showed as** described above.

**Cause.** Packs are deleted as soon as the store has witnessed that no head needs them.

**Fix.** None has been tried.

**Cost.** None.

**Test.** None in Go yet.
