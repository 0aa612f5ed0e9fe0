# 849. A retry asks without the seed's cookies and without a Referer

Status: mended

**Found by** independent checks of the core and of signing in.

**Showed as** 6 of 6 URLs saved as "enable cookies" or "no hotlinks" with status 200, without a warning. A signed-in crawl's retry sent a sibling host's picture no cookie.

**Cause.** Each failed URL became a bare seed.

**Fix.** A failure's record keeps its request's cookies, and the retry's spec has those and the Referer of each origin's first failure. Looking each URL up in the old crawl would be exact, but would hold a host's turn while that crawl is sealed or cannot be read. [480](480-retry-sends-dead-cookie.md) corrects this.

**Cost.** The Referer may be another page of the same crawl, and the cookies may have expired. Sites beyond about 2,000, and failures of earlier releases, get no cookies. Nor does a signed-in crawl keep those that sites have added to its session.

**Test.** `TestARetryAsksWithTheCookiesAndTheRefererOfTheOldCrawl` in `internal/coordinator/server`.
