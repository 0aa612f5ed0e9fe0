# 113. A cancelled crawl's archive and counts are not final

Status: a limit

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a cancelled crawl whose download had 6 pages, and later 104; 495,001 URLs discovered of 635,001; and 512 of 200,000 listed seeds at `max_pages`.

**Cause.** The state was shown at once, and the head only once it was witnessed. Nobody counts a fenced holder's late links, and nobody counted unread seeds.

**Fix.** Such a crawl's outputs and its retry get 503 until the store has its last pages.

Three ways to count unread seeds were built and undone. Showing at least the number of its seeds is too high if some are repeated, and `TestCrawlsOfSeedListsAreCompleteAmidAStormOfFaults` rightly failed. Adding the unread ones counted 3,583 twice, since a commit can fall into a batch. Reading them all before the end ([the patch](../experiments/113-read-all-seeds.patch)) was exact. But an independent check gave a crawl of three pages 3 million seeds: its frontier filled its tenant's quota, so it never finished, and that tenant's other crawls were paused. A cancel took 6 s, and held WASAPI back for 24. That was worse than the bug. An exact count of distinct URLs needs their set, so it would have to be built where nobody is charged or waits.

The upload reads every seed anyway, so it now counts the different ones, in at most 8 MiB of digests. A holder that stops commits at least that count. It is never too high, and is exact for the seeds of one list of up to 500,000. The links cannot be counted so: whether they are in scope, and new, depends on the unread seeds.

Only a holder can count late links, since only the seen-set tells how many are distinct. So each commit says whether links are uncounted, and a crawl that is cancelled in that state keeps its log and gets up to three more holders, for 6 s each. The ledger takes a commit of theirs only if it leaves the archive as it is. To hold the cancel back instead would let nobody cancel while no worker lives.

At first such a holder came at once, and that was undone (01bf3e0d): with the store away, 35 of 540 cancels waited over 2 s. The new holder's token made the coordinator think that it had asked the wrong worker to stop. Now it comes only once the store has the cancel, so an outage does not use the three up either.

**Cost.** No download of a crawl that was cancelled in an outage, until that ends. `discovered` can rise after a cancel that no holder could follow.

**Test.** `TestACancelledCrawlSaysThatItMayGrowUntilTheStoreHasItsLastPages` in `internal/ledger/witness`, `TestACancelledCrawlGetsAFewHoldersWhichMayOnlyCount` in `internal/ledger/rules`, and those of `internal/faulttest/counts_test.go`. What is left is [a limit](../../docs/limits.md#crawls-that-end-early): `discovered` is then a lower bound.
