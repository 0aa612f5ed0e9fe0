# 219. `keep_days` gives up a watch's captures for copies that can leave

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** the loss of all ten articles of a watch. A one-off crawl of the site had gone into its collection, `keep_days` had taken the watch's captures in favour of that, and an admin then deleted the seeming duplicate. Likewise it took public captures in favour of later ones that a dated block covered.

**Cause.** Any finished crawl of the collection could stand for a run, and blocks were not looked at.

**Fix.** Only a later run of the same schedule can. And its capture must lie in the period of no block that leaves out the pruned run.

**Cost.** A schedule's last captures stay although other crawls have the same. Blocks count whatever their URL, so each of a tenant's schedules keeps its last run before a block's period begins. A block that is made after the pruning brings no capture back.

**Test.** `TestKeepDaysTakesNothingInFavourOfACrawlOutsideItsSchedule` and `TestKeepDaysTakesNoPublicCaptureInFavourOfABlockedOne` in `internal/faulttest`.
