# 458. A second seed's pages lack the first seed's cookie

Status: mended

**Found by** an independent check of the core.

**Showed as** 0 of 20 articles, all saved as 403, with the seeds `/` and `/news`, where only `/` sets the cookie that they need. Either seed alone got them.

**Cause.** The cookies that a page gets once it has turned a visitor away left out those of all seeds.

**Fix.** They include those of the site's seeds.

**Cost.** A seed's cookies are committed twice.

**Test.** `TestAPageThatIsTurnedAwayGetsTheCookiesOfItsSitesOtherSeeds` in `internal/partition`.
