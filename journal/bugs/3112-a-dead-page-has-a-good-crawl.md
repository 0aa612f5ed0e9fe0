# 3112. The API gives a dead single page a good crawl

Status: open
Still wrong: `last_good_crawl` and `last_good_at` of a single page describe its shared crawl, even if that crawl has not saved the page.

**Found by** an independent check of sites, on real processes.

**Showed as** a `last_good_at` for a page that had only answered 404. The dashboard ([3036](3036-a-gone-page-had-a-last-capture.md)) and the public pages ask the collection's index, and are right.

**Cause.** Up to 200 single pages share a crawl. The ledger knows only whether that crawl has saved any of its seeds.

**Fix.** None yet. A crawl's position would have to name the seeds that it has saved, and each site would have to keep its own last good crawl. Counting only crawls without a warning is no mend: one dead page would then take the date from 199 sound ones.

**Test.** `TestASinglePageThatWasNeverSavedHasNoGoodCrawl`, in `internal/coordinator/server`, is expected to fail.
