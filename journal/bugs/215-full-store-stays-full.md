# 215. Deleting frees no room

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a full bucket that stayed full after a 204 for 20 MiB that nothing needed, so that every tenant's crawls stood still.

**Cause.** A running crawl with `only_new` may have found records that it has not committed, so a deleted crawl waited for its end. On a full store it can neither commit nor end. The catalog could not forget deleted crawls' needs there either.

**Fix.** A head says when its holder began, and a holder that began after a deletion has found nothing of that crawl. While workers report a full store, the leader gives such readers a new token a minute after the deletion, so they begin again from their heads. An exam passes over the needs of erased crawls. A time limit alone would have let a late commit rely on erased records.

**Cost.** The room comes after about 70 s, and the readers fetch again what they had not committed. Each head has six more bytes.

**Test.** `TestDeletingMakesRoomInAFullStoreWhileARunWaitsForIt` in `internal/faulttest`.
