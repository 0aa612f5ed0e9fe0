# 107. Repeats revive a seed list, leave a second import, or get 422

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a deleted list that came back under a new id, an import that stayed paused for a day, and a 422 for a repeated move.

**Cause.** A list's key counted only while it was open. An upload did not record its key until it was whole. A repeated move still moved the crawl's retries.

**Fix.** The repeat of a deleted list gets 404. An upload's record has its key, and the leader deletes it once that key has made another import. The move belongs to 206.

**Cost.** The broken upload shows for up to 15 s more.

**Test.** `TestARepeatedUploadMakesOneSeedList` in `internal/coordinator/server`, which had demanded the old behaviour, and `TestAnUploadIsAbandonedOnceItsRepeatHasSucceeded` in `internal/ledger`.
