# 807. A saved page is missing from the lists of pages

Status: mended

**Found by** an independent check of the known issues.

**Showed as** a WACZ whose list of pages lacked a page that it held.

**Cause.** A record keeps the first way to its URL, and a frame counted as a page only within its own site.

**Fix.** A frame of another site that lies in the crawl's scope is saved with the kind `frame`, and counts as a page. Only the frontier knows the seeds of a list, so it checks such an embed as it does a link, and hands its verdict on with the task (`crawl/frames.go`).

**Cost.** Earlier records stay as they are, and so does that of a frame whose site is added as a seed only later. With seed lists, each embed of another site that is not named like a file takes a lookup in the frontier.

**Test.** `TestAFrameIsAPageIfItIsOfAnyOfTheCrawlsSites` in `internal/web/capture`, and `TestAFrameIsAPageIfItsSiteIsInASeedList` in `internal/coordinator/server`.
