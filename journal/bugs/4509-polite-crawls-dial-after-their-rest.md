# 4509. A polite crawl of a distant site can fall short of its share

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** 20 of 20 crawls under 90% of their share, with a round trip of 50 ms and a delay of 500 ms. Each request lost 83 ms.

**Cause.** The check for surplus answers uses a connection up at the end of each visit. The next was dialled only once the rest was over. So was each connection to a site that keeps none.

**Fix.** The next connection is opened in the last moments of the rest. See [475](../475-dial-during-the-rest.md).

**Cost.** A crawl that is stopped or moved just then leaves the site one connection without a request, for about a second.

**Test.** `TestAPoliteCrawlConnectsDuringItsRests` in `internal/faulttest`, `internal/web/fetch/ahead_test.go` and `internal/gate/announce_test.go`.
