# 2711. Long seeds were lost with their list

Status: mended

**Found by** an independent check that sent the same requests to b210c05 and to this format. No release had it.

**Showed as** a crawl of 150 long seeds that gave back 20 of them once it had reached its `max_pages` of 20. One that was cancelled in the queue gave back only a seed that had been added later. b210c05 shows all 150. Such a crawl was also refused if its tenant had 1,000 seed lists.

**Cause.** To mend [742](742-specs-fill-coordinator.md), seeds of over 256 KiB were stored as a seed list. A list is deleted when its crawl ends, and this user had never uploaded one.

**Fix.** Up to 1,000 seeds stay with their crawl, as before. The charge for each copy bounds them.

**Cost.** A tenant's 52nd crawl with a megabyte of seeds is refused, with the advice to upload a list.

**Test.** `TestACrawlKeepsAThousandSeedsHoweverLongTheyAre` in `internal/coordinator/server`.
