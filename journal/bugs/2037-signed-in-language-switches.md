# 2037. A signed-in crawl can still switch its user's language

Status: mended

**Showed as** follows. A signed-in crawl follows a frame or a redirect to `?lang=`. A crawl that signs in only by a header such as `X-Api-Key` also follows such links.

**Found by** an independent check of sessions.

**Cause.** Only links are examined, and a crawl with only such a header is not taken for signed in.

**Fix.** Every crawl with a session or with headers leaves switches out. So it does with frames and redirects that lead to a switch at their own host. Three redirects are still followed, since sites use them for the language that the user already has: a seed's, one that keeps its path, and one whose parameter the linking page has too.

**Cost.** A frame that is only told the page's language is left out too. The crawl warns, and `include` lets the frame in. A crawl whose header is no credential also leaves switches out.

**Test.** `TestACrawlWithAKeyInAHeaderReachesASwitchOnlyOnceItIsIncluded` in `internal/renderer`, and `TestASignedInCrawlLeavesOutARedirectThatChoosesANewLanguage` in `internal/crawl`.
