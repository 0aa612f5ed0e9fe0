# 608. At a slow store, a large file is fetched without end

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** a commit that was rejected as too old each time.

**Cause.** `StorePage` names its extent for an upload of 1 MiB/s.

**Fix.** An upload that has outlasted its name by a generation is made again from the spool, under a name that allows twice what it took. The next large page is named for the pace of the last. A head start alone would not do, since it is the same for every size.

**Cost.** One more upload on each worker when the store slows down. The site is asked once.

**Test.** `TestALargePageHasANameThatCanBeCommittedHoweverSlowItsUpload` in `internal/worker/ship`.
