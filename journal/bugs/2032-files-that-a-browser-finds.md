# 2032. Links to files that only a browser finds are treated differently

Status: mended

**Showed as** this. Signed links that only a browser finds do not hold pages back, so they can expire. Links to files in a third party's rendered frame count as the page's own.

**Found by** the work on linked files, by reading.

**Cause.** Signed links from a render go first in the queue, but the crawl goes on taking pages meanwhile. A render's links to files are not told apart by their frames.

**Fix.** A render says which links only a frame of another origin has, and such a frame's files count only if a worker would count them. [A site whose renders find links that expire](../204-discards-and-lists.md#links-that-expire-in-a-browser) gets its pages no faster than they are rendered.

**Test.** `TestLinksThatExpireAreFetchedInTimeIfOnlyABrowserFindsThem` in `internal/partition`, and `TestTheFilesThatAThirdPartysFrameLinksToAreNotThePages` in `internal/renderer`.
