# 2901. One piece of background work could starve another of a slow store

Status: mended

**Found by** repeating `TestOneTenantsYearsOfCrawlsDelayNeitherItsNewCrawlNorAnothers`. It failed in 5 of 35 runs on several threads, and in none of 36 on one, which is how CI's simulated lane runs it.

**Showed as** a new crawl that could be searched after 11 to 30 s, while another tenant's old crawls were being indexed.

**Cause.** While the store is slow, `store.Yielding` lets one call through at a time. At the end of each it woke all waiting calls, and whichever ran first went next.
A job that made one read after another often won again and again. Sealing and collecting use the same type.

**Fix.** The calls wait in a line.

**Test.** `TestYieldingCallsGoInTheOrderInWhichTheyCame` in `internal/store`. In 100 runs of the unchanged fault test on one to four threads, the longest wait was 7 s of the 10 s that it allows.
