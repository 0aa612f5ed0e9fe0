# 5280. Needless HTTP/2 heads starve a worker's other crawls

Status: mended

**Found by** an independent check of the fix of [4702](4702-tiny-frames-starve-a-worker.md). Format 14 has it too.

**Showed as** another tenant's crawl getting 6% to 19% of its pages, beside 40 sites that sent heads of 4,000 fields for a stream that was not open.

**Cause.** One byte of a head can be a whole field. The toll counted only small reads, and nothing bounded the heads that are decoded and dropped.

**Fix.** A request pays for each byte of a head. All its heads, with interim ones, trailers and other streams', may together be twice as large as a response's head may, and the request fails beyond that.

The first fix counted fields. A second check then sent heads that only set the table's size, and have no field.

**Cost.** None for a site that follows the standard.

**Test.** `TestHeadsThatNoRecordHasArePaidForAndBounded` in `web/fetch`.
