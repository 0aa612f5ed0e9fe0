# 2049. A redirected seed makes a large crawl read all its pages again

Status: open
Still wrong: A crawl of a long seed list can save nothing for a long time at its end, if some seeds redirect to domains that are not listed.

**Found by** an independent check of format 11. With 2% of such seeds, a crawl of 97,528 URLs took 119 s, and saved nothing in the last 78. At half the size that tail was 43 s, and 1 s without redirects.

**Cause.** A redirected seed widens the scope, so the holder reads every page that has been saved so far again, to find the links that are now in scope.

**Fix.** None was attempted.

**Test.** `TestARedirectedSeedOfALargeCrawlHasNoUnrelatedPageReadAgain` in `internal/partition` is expected to fail. It counts the pages that are read again.
