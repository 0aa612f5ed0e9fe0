# 212. A watched feed is never fetched again

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** 2 of 8 articles, without a warning, after a feed and a sitemap had once answered with a page of HTML.

**Cause.** `only_new` judged a URL by its newest good capture. That was the page, so the URL was skipped, and the page stayed the newest.

**Fix.** A URL that has ever been a feed or a sitemap is always fetched.

**Cost.** A lookup of a page reads up to 1,000 of its captures.

**Test.** `TestAFeedIsFetchedAgainAfterAPageHasStoodInItsPlace` in `internal/faulttest`.
