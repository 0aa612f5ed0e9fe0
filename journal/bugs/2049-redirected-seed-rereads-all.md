# 2049. A redirected seed makes a large crawl read all its pages again

Status: mended

**Found by** an independent check of format 11. With 2% of such seeds, a crawl of 97,528 URLs took 119 s, and saved nothing in the last 78. At half the size that tail was 43 s, and 1 s without redirects.

**Cause.** A redirected seed widens the scope, so the holder reads every page that has been saved so far again, to find the links that are now in scope.

**Fix.** The frontier of a crawl with a list [keeps the links that are out of scope](../234-links-out-of-scope-are-kept.md), and a redirect brings back those that it covers. [2275](2275-late-redirect-without-a-list.md) is what remains for a crawl without a list.

**Test.** `TestARedirectedSeedOfAListHasNoPageReadAgain` in `internal/partition`.
