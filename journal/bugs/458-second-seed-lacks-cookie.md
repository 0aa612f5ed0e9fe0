# 458. A second seed's pages lack the first seed's cookie

Status: open
Still wrong: A page that needs a cookie which only another seed of its site sets is saved as the site's refusal. The crawl warns if that is a 401 or 403.

**Found by** an independent check of the core.

**Showed as** 0 of 20 articles, all saved as 403, with the seeds `/` and `/news`, where only `/` sets the cookie that they need. Either seed alone got them.

**Cause.** The cookies that a page gets once it has turned a visitor away leave out those of all seeds.

**Fix.** None yet. Adding seeds' cookies to that jar mended this, and was undone. Every temporary redirect is asked for again with the jar, so one seed's region was silently saved under another's URLs. Many seeds' cookies also crowded out those of inner pages. A fix must offer them only after a refusal, and from the seeds' own jar.

**Cost.** None.

**Test.** `TestAPageThatIsTurnedAwayGetsTheCookiesOfItsSitesOtherSeeds` in `internal/partition` is expected to fail.
