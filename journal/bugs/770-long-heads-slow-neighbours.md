# 770. Heads of very many lines slow a worker's other crawls

Status: mended

**Found by** following a lead from an independent check of the isolation between tenants.

**Showed as** four crawls saving 499 pages in 8 s in place of 1,021, on a worker of one core, beside 40 sites whose responses had 62,000 fields. Bodies of that size left them 971.

**Cause.** A head is read line by line for each field that is wanted, and half of that comes before the crawl's turn at the CPU.

**Fix.** A response with over 200 lines is charged to its tenant, who may fetch 250,000 a second at each worker. Its visit rests with its slot, for 10 s at most. The neighbours then saved 1,015 pages.

Sorting a long head once, [into buckets](../experiments/770-a-sorted-head.patch), halved its cost and left the neighbours only 199 pages. Its turns became so short that they no longer held its crawl back. Each figure is of one run.

**Cost.** Such sites are crawled slowly. With thousands of slots, the bound of 10 s lets more lines through.

**Test.** `TestOnlyHeadsOfVeryManyLinesSlowTheirCrawl` in `internal/worker/pipeline`.
