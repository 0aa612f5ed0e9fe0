# 273. Deleting a run takes a mended picture behind a redirect

Status: mended

**Found by** an independent check of the fix for [272](272-withdrawn-frame-stays-public.md).

**Showed as** an article that kept the redirect to its picture, but not the picture, once the run that had fetched both was deleted.

**Cause.** The loan was made in one pass by offset, and a target's record can precede its redirect's. So can that of anything in a frame or stylesheet.

**Fix.** Passes are repeated until one adds nothing.

**Cost.** One more pass over the run's index for each such level, and a last one.

**Test.** `TestAPageKeepsAMendedPictureBehindRedirects` in `internal/faulttest`.
