# review 30: a crawl went on beyond `max_bytes` if many of its URLs failed

**How it showed.** A review suspected it, and a test showed it. Each page of a site linked to the next, and to one URL that failed. With a `max_bytes` of 20,000,
the crawl requested over 700 links after `progress.bytes` had reached that, and ended with about 275,000 bytes. The test's pages are far smaller than real ones, so a real crawl passes the limit by a smaller part.

**The cause.** Each URL that is given up, say because robots.txt forbids it, leaves a record, which is part of `progress.bytes`. The holder writes those itself, and measured only what visits brought against the limit.
A new holder began from the committed size, so where the crawl stopped also depended on whether it had moved.

**The fix.** `fail` adds its record to the bytes that are measured against the limit.

**Test.** `TestRecordsOfFailuresCountAgainstMaxBytes` in `partition`. It fails without the fix.

**The cost.** Such a crawl saves fewer pages than before. `max_bytes_per_host` still counts only pages and embeds, as it is documented to.
