# 346. `verify` passes a crawl without having checked all that it needs of others

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** exit code 0, and a download that then failed: of a deduplicated crawl whose index had been lost, and of a retry whose first crawl had lost its index.

**Cause.** The sources were read from the index while that was still being restored, and the error was dropped. Of a retried crawl only the objects with records counted.

**Fix.** A check finishes the crawl's own objects, then all those of the crawls that it retries, and only then asks their indexes for the rest.

**Cost.** None.

**Test.** `TestACheckRestoresAllThatADownloadNeedsOfOtherCrawls` in `internal/coordinator/upkeep`.
