# e2e 2: a crawl's new loan evicted a download of its old one

**How it showed.** `TestContractOfLongDownloads/on other workers` saw a file asked for twice. In a short form of that test, 10 runs of 30 had a download aborted after about 34 s, although no other crawl ran.

**The cause.** The leader ended a loan, and granted it to the same worker again while the first loan's downloads were still open. The slicer then had two flows of one crawl.
The new one had no slot, so it counted as starving, and a request of the old one was evicted for it. The download began again on another worker.

**The fix.** A flow loses a request only while a flow of another crawl waits (`Slicer.otherCrawlWaits`). None of 30 runs then had an abort.

**What shows it.** `TestACrawlsNewLoanEvictsNoDownloadOfItsOldOne`.

**The cost** is none.
