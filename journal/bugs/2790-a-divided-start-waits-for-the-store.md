# 2790. A divided crawl with `max_pages` does not start while the store is away

Status: mended

**Found by** the fault tests with `FAIRSHARE_PARTS=3`. The tests that failed had been kept to whole crawls.

**Showed as** a start after 1.13 s on a store that takes 300 ms, where a whole crawl takes under 0.3 s, and as no start at all during an outage. That breaks promise 4.

**Cause.** A part had no pages until the root granted some. That took a commit of every part, and then one of the root.

**Fix.** A part that has committed nothing begins with its buckets' share of the limit, and with 256 pages at most (`Allowance.firstPages`). Its first commit tells the root. A part still waits if its share of the limit is less than one page, or if the limit was lowered before the part's first commit.

**Test.** `TestADividedCrawlWithMaxPagesStartsWhileTheStoreIsAway` in `internal/faulttest`.
