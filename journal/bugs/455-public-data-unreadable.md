# 455. A signed-in page cannot read public data

Status: mended

**Found by** an independent check of capture.

**Showed as** all that a page builds lost, with `not_captured`, if the host of its data had left any cookie in the session's file, even a load balancer's.

**Cause.** The fix for [483](483-open-cors-reads-account.md) keeps from scripts an answer that is open to all and may have been given for a cookie. The crawl had no other.

**Fix.** The worker then asks again without the session's cookies, as a browser would have, and marks the record `Fairshare-Signed-Out`. The renderer lets scripts read that. No list of harmless cookies is needed. If the stranger is turned away, the user's answer is fetched and saved after all.

**Cost.** One more request for each such URL. A seed's own host is still asked only signed in, and so is a URL that the markup names first.

**Test.** `TestASignedInPageReadsPublicDataAsAStrangerAndGetsItsSettings` in `internal/renderer`.
