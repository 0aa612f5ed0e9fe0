# 285. `keep_days` takes a sound capture in favour of a damaged one

Status: mended

**Found by** an independent check of collections.

**Showed as** the loss of a whole run whose pages a later one repeated, in a damaged file that a public link had already failed on.

**Cause.** Pruning asked only the ledger whether the later crawl was damaged, and did not read the copy.

**Fix.** It reads each copy on which it relies, and a revisit's original. It relies on nothing in a crawl that is marked as damaged, or shows damage then.

**Cost.** Pruning reads about as much as it frees, 16 records at a time.

**Test.** `TestKeepDaysTakesNoSoundCaptureInFavourOfADamagedOne` in `internal/faulttest`.
