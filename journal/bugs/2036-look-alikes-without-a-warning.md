# 2036. A page that only looks like its neighbours is not rendered

Status: open
Still wrong: Under `render: auto`, a page that loads more than its look-alikes can lack those files. Nothing warns unless a later sample needs a browser before the crawl ends.

**Found by** an independent check. Format 11 does the same.

**Cause.** `auto` renders samples. To warn of every page that it passes over made nearly every rendered crawl warn (bug 1910).

**Fix.** None was attempted.

**Test.** `TestALookAlikeThatLoadsMoreThanTheSamplesHasItsFilesOrAWarning` in `internal/partition` is expected to fail.
