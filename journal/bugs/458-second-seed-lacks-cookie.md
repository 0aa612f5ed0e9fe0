# 458. A second seed's pages lack the first seed's cookie

Status: mended

**Found by** an independent check of the core.

**Showed as** 0 of 20 articles, all saved as 403, with the seeds `/` and `/news`, where only `/` sets the cookie that they need. Either seed alone got them.

**Cause.** The cookies that a page gets once it has turned a visitor away leave out those of all seeds.

**Fix.** The seeds' own jar knows up to eight visitors who have each kind of a site's cookies between them. A page gets those after a refusal, or after a redirect back to its link's page or the front page.
Adding them to the inner pages' jar was undone. Every temporary redirect is asked for again with the jar, so one seed's region was silently saved under another's URLs. Many seeds' cookies also crowded out those of inner pages.

**Cost.** One more request for a page that refuses everybody, up to 20 in a row.

**Test.** `TestAPageThatIsTurnedAwayGetsTheCookiesOfItsSitesOtherSeeds` and `TestOnlyARedirectThatLeadsBackCallsForOtherSeedsCookies` in `internal/partition`.
