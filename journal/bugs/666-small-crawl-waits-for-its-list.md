# 666. Under a small max_pages, a crawl stands still until its seed list is read

Status: mended

**Found by** an independent check of the first fix of [867](867-flush-puts-embeds-last.md).

**Showed as** a crawl of 1.5 million seeds that saved nothing for 12 s, short of its limit.

**Cause.** The rest of `max_pages` was kept for the embeds of its saved pages, and those waited for the list ([172](172-links-wait-for-the-list.md)).

**Fix.** Once the links of a crawl have no room left, the sieve admits the backlog's embeds between its batches of seeds. The crawl does not finish before that, so those that it leaves are counted. A retry still reads its list first, since that has embeds among its seeds.

**Cost.** From then on, a later seed that is also such an embed is recorded as the embed. The end waits for the present batch of seeds.

**Test.** `TestUnderASmallMaxPagesACrawlEndsWithWholePagesBeforeItsListsAreRead` in `internal/partition`.
