# 5280. Needless HTTP/2 heads starve a worker's other crawls

Status: mended

**Found by** an independent check of the fix of [4702](4702-tiny-frames-starve-a-worker.md). Format 14 has it too.

**Showed as** another tenant's crawl getting 6% to 19% of its pages, beside 40 sites that sent heads of 4,000 fields for a stream that was not open.

**Cause.** One byte of a head can be a whole field. The toll counted only small reads, and nothing bounded the heads that are decoded and dropped.

**Fix.** A request pays for each field. Interim heads, trailers and other streams' heads may together be as large as a response's head, and the request fails beyond that.

**Cost.** None for a site that follows the standard.

**Test.** `TestHeadsThatNoRecordHasArePaidForAndBounded` in `web/fetch`.
