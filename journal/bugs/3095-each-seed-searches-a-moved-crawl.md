# 3095. Each seed of a watch searches all pages of a crawl that was moved in

Status: mended

**Found by** an independent check of the mend of [2042](2042-incomplete-backlog.md), with real processes. No release had it.

**Showed as** a slow run. A crawl of 500 pages was moved into a collection, whose watch has 200 seeds at that host. The watch's next run took 22.6 s of its worker's CPU. The time grew with the seeds times the pages. A watch with a seed list also silently missed the crawl's pending links, unless its first seed covered their pages.

**Cause.** Each seed took all pages at its registered domain that the scope covers. A worker's scope knows only the first seed of a list.

**Fix.** The first seed of a domain takes the pages that the scope covers. The first seed of each host, folder or page takes the pages that it covers itself. The same run then took 3.7 s, in which it also fetched 750 pages. Each figure is from one run.

**Cost.** Seeds in different folders of one domain still each look at the URLs of all those pages, but read only their own.

**Test.** `TestOneOrTwoSeedsSearchEachPageOfACrawlThatWasMovedIn` in `internal/worker/pipeline`, and `TestAWatchOfASeedListGetsWhatACrawlHadLeftPendingBeforeItWasMovedIn` in `internal/faulttest`.
