# 202. Pruning takes last embeds and routes

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** a picture whose only good capture `keep_days` deleted because the next run got 404 for it. Articles at addresses like `/#/story/1` went too, since an archive has them only as embeds of the front page.

**Cause.** Pruning asked only whether pages had later captures, and took every embed for replaceable.

**Fix.** `CanSpare` asks the one order of captures about every entry, embeds included.

**Cost.** Embeds with unique URLs stay, so more pruned runs leave a remainder.

**Test.** The cases of pictures in `TestKeepDaysTakesNoLastRealCapture`, in `internal/faulttest`. The model there demands the same of every URL.
