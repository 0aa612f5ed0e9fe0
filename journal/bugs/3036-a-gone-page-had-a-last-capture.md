# 3036. The dashboard showed a last capture of a page that was gone

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** today's date under *Last capture*, and *View site*, for a single page that had only ever answered 404. The public list rightly had no date.

**Cause.** Single pages share a run, and a run is good if it has saved any of its seeds.

**Fix.** Unless the run has finished without a warning, the dashboard looks the page up in the collection's index.

**Cost.** Such a row takes one lookup every 15 s while it is shown. The API's `last_good_crawl` and `last_good_at` still describe the whole run, and the documents now say so. To make those exact, a crawl's position would have to name the seeds that it has saved.

**Test.** `TestAPageThatWasGoneHasNoLastCaptureAlthoughOthersOfItsRunWereSaved`, in `internal/coordinator/dashboard`.
