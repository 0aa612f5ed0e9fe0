# 2296. A retry drops the host of a listed seed that was excluded

Status: open
Still wrong: If `exclude` matched a host's only seed in a seed list, the crawl follows links to that host, and its retry does not.

**Found by** an independent check, in one of 460 retries of random crawls. Format 12 does the same.

**Cause.** A retry finds its scope in the seeds' records, since the list is gone. An excluded URL has no record.

**Fix.** None was attempted.

**Test.** `TestARetryKeepsAHostWhoseOnlyListedSeedWasExcluded` in `internal/faulttest` is expected to fail.
