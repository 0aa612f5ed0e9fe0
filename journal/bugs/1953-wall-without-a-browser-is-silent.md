# 1953. A wall is silent without a browser

Status: mended

**Found by** an independent check.

**Shows as** a crawl that has only a notice, and no warning. The cluster has no renderer, or the crawl has `clicks: none` or `render: off`. A notice with status 403, or at a fixed URL on another host, was never rendered.

**Cause.** Only a click could show a wall.

**Fix.** Package `consent` reads the source of each seed and each redirect's target. A page that seems to be only a notice is always rendered, and warns if no button can be pressed.

**Test.** `TestACrawlThatPressesNoButtonWarnsOfAWall` and `TestACrawlPassesAWallOrGivesAdviceThatDoes` in `internal/renderer`.
