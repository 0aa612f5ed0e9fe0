# 2296. A retry drops the host of a listed seed that was excluded

Status: mended

**Found by** an independent check, in one of 460 retries of random crawls. Format 12 does the same.

**Cause.** A retry finds its scope in the seeds' records, since the list is gone. An excluded URL has no record.

**Fix.** An excluded seed that came from a list, or was added, gets a record of failure. The record is in the crawl log, and in no table of the report. A retry takes its scope from the record, and does not ask for the URL.

**Cost.** A few hundred bytes for each such seed. Crawls of earlier formats lack the records, so their retries are as before.

**Test.** `TestARetryKeepsAHostWhoseOnlyListedSeedWasExcluded` in `internal/faulttest`.
