# review 30: a crawl went on beyond `max_bytes` if many of its URLs failed

**How it showed.** A review suspected it, and a test showed it. Each page of a site linked to the next, and to one URL that failed. With a `max_bytes` of 20,000,
the crawl requested over 700 links after `progress.bytes` had reached that, and ended with about 275,000 bytes. The test's pages are far smaller than real ones, so a real crawl passes the limit by a smaller part.

**The cause.** Each URL that is given up, say because robots.txt forbids it, leaves a record, which is part of `progress.bytes`. The holder writes those itself, and measured only what visits brought against the limit.
A new holder began from the committed size, so where the crawl stopped also depended on whether it had moved.

**The fix.** `fail` adds its record to the bytes that are measured against the limit.

**Test.** `TestRecordsOfFailuresCountAgainstMaxBytes` in `partition`. It fails without the fix.

**The cost.** Such a crawl saves fewer pages than before. `max_bytes_per_host` still counts only pages and embeds, as it is documented to.

## Checked independently
No fault was found. The API's page defines the limit by `progress.bytes`, which has these records, and the fix makes the code agree.

- Without the fix the test fails, with 744 links beyond the limit and 274,700 bytes. With it, it passed 100 times, and 30 times with `-race -cpu 1`.
- Nothing is counted twice. In 60 crawls with failing URLs and 956 takeovers at random, some with uncommitted failures, the holder's count equalled the committed size after each of 2,799 commits.
  Each crawl ended for the reason `max_bytes`, at its limit or less than 2,000 bytes beyond it.
- A short run of `lab/promises` (`--with link-limits,quota --calm 10 --storm 100 --seed 3031`) passed, with 20 checks each of promises 70 and 82. Its sites for those have no failing URLs, so it shows only that nothing broke.
- `lab/e2e` tests only a tenant's `max_bytes`, and `lab/audit` judges only `max_bytes_per_host`. The fix touches neither count.
