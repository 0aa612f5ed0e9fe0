# 241. A record that is lost for a moment unlists its crawl for good

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a logo that gave 404 for good, although the replica had restored the record of the deleted run that had it.

**Cause.** Settling a guest, and making an index again, took a crawl whose record is damaged for one that is gone.

**Fix.** A guest that is still needed stays as it is until its record can be read. A new index keeps the place of such a crawl, hidden from the public, and the leader tries it again.

**Cost.** An import that is deleted stays while another import of its collection cannot be read.

**Test.** `TestRecordsThatAreLostForAWhileCostACollectionNothing` in `internal/faulttest`.
