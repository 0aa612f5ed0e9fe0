# 213. `only_new` relies on the wrong captures

Status: mended

**Found by** independent checks of collections and of clients' records.

**Showed as** failures that no later run tried if the seed redirected or fell back to http, a link that was skipped for an import's page, and a plain crawl whose download had a signed-in crawl's responses as originals.

**Cause.** Leftovers were taken up only at the seed as it was given, where its target is not in scope yet. The search for namesakes had a filter of its own. Only `"collection"` looked at secrets, and a base that was named by its id did not.

**Fix.** Leftovers are taken up at each of a seed's redirects. One filter serves both searches. A base's manifest says whether it was signed in, and the worker stores pages in full if that differs. We put the check there rather than refuse the request, since a schedule can gain or lose its secrets between two runs.

**Cost.** A crawl against a base of the other kind saves no room.

**Test.** `TestWhatFailedBehindASeedsRedirectIsTriedAgain` and `TestSignedInAndPlainCrawlsShareNoOriginals` in `internal/faulttest`.
