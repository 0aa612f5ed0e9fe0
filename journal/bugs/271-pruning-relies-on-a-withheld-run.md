# 271. Pruning relies on a withheld run

Status: mended

**Found by** an independent check of the fixes for collections, by reading.

**Showed as** a released article that left the public collection when `keep_days` deleted its run, since a later signed-in run had it too. Nobody had released that.

**Cause.** Pruning asked whether both runs were signed in, and not whether both were released.

**Fix.** A released run's captures give way only to those of another released run.

**Cost.** A released run whose successors are withheld keeps its pages, even if they are released later.

**Test.** `TestKeepDaysTakesNoReleasedCaptureInFavourOfAWithheldOne` in `internal/faulttest`.
