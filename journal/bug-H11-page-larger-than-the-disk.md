# H11: a page larger than the free disk was fetched again without end

**How it showed.** A response that did not fit on its worker's disk was asked for again every 5 s, for ever, and filled the disk each time.

**Cause.** Such a failure is the worker's and spends no try, and nothing else counted it.

**Fix.** The waits double up to five minutes, and their count is in the log. Once they add up to `host_patience_s`, the URL fails, with a warning. Until then the crawl's `limit` is `disk_full`.

**Test.** `TestAPageThatNoDiskHoldsIsAskedForEverMoreRarelyAndThenFails` in `internal/partition`.

**Cost.** If every worker's disk stays full for longer than that, large pages fail, and need a retry.
