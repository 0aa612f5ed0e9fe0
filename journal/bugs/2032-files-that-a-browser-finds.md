# 2032. Links to files that only a browser finds are treated differently

Status: open
Still wrong: Signed links that only a browser finds do not hold pages back, so they can expire. Links to files in a third party's rendered frame count as the page's own.

**Found by** the work on linked files, by reading.

**Cause.** Signed links from a render go first in the queue, but the crawl goes on taking pages meanwhile. A render's links to files are not told apart by their frames.

**Fix.** None was attempted.

**Test.** `TestLinksThatExpireAreFetchedInTimeIfOnlyABrowserFindsThem` in `internal/partition` is expected to fail: 198 of its 240 files are asked for too late. No test shows the third party's frame.
