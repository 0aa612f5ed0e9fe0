# 113. A cancelled crawl's archive and counts are not final

Status: partly mended
Still wrong: `discovered` stays too low if a crawl is cancelled long before its seed list is read, or reaches `max_pages` with more seeds than `max_frontier`.

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a cancelled crawl whose download had 6 pages, and later 104; 495,001 URLs discovered of 635,001; and 512 of 200,000 listed seeds at `max_pages`.

**Cause.** The state was shown at once, and the head only once it was witnessed. Nobody counts a fenced holder's late links, and nobody counted unread seeds.

**Fix.** Such a crawl's outputs and its retry get 503 until the store has its last pages.

A crawl that reaches a limit now reads all its seeds before it finishes. Two cheaper ways were built and undone. Showing at least the number of its seeds is too high if some are repeated, and `TestCrawlsOfSeedListsAreCompleteAmidAStormOfFaults` rightly failed. Adding the unread ones counted 3,583 twice, since a commit can fall into a batch.

Only a holder can count late links, since only the seen-set tells how many are distinct. So each commit says whether anything is uncounted, and a crawl that is cancelled in that state keeps its log and gets up to three more holders, for 6 s each. The ledger takes a commit of theirs only if it leaves the archive as it is. To hold the cancel back instead would let nobody cancel while no worker lives.

That work must be bounded, so the rest stays. A cancelled crawl counts against none of its tenant's limits, and 50 million seeds take half an hour to read. A tenant could name one list in a thousand crawls, cancel them all, and take every worker from the others, which the brief forbids. Likewise, `max_frontier` is the bound on what a crawl may make us hold.

**Cost.** No download of a crawl that was cancelled in an outage, until that ends. A crawl of a long list finishes at its limit only once the list is read, which takes a minute for a million seeds. `discovered` can rise after a cancel that no holder could follow.

**Test.** `TestACancelledCrawlSaysThatItMayGrowUntilTheStoreHasItsLastPages` in `internal/ledger/witness`, `TestACancelledCrawlGetsAFewHoldersWhichMayOnlyCount` in `internal/ledger/rules`, and those of `internal/faulttest/counts_test.go`. Of these, `TestACrawlThatIsCancelledEarlyHasCountedAllItsSeeds` is expected to fail.
