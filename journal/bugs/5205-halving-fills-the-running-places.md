# 5205. One failing host takes all of a tenant's running places

Status: mended

**Found by** an independent check of the fixes to sites.

**Showed as** a tenant with `max_running` 2 whose other schedule stayed queued.

**Cause.** The fix of 4205 let each overtaken run go on.

**Fix.** The overtaken run is cancelled. See [450](../450-dividing-a-shared-schedule.md).

**Cost.** The slow host's pending pages wait for the next run, which begins at once.

**Test.** `TestNoSinglePageMissesARunForAnotherHost`.
