# 620. The target of a redirect that a limit drops is counted

Status: open
Still wrong: If a limit for each host or domain drops a page that redirects, its target stays in `discovered`, and is saved or counts as `failed`.

**Found by** an independent check of limits against a model.

**Showed as** 10 to 30 more URLs than a crawl's saved pages name, and at times a saved page to which nothing in the archive leads. No page is lost.

**Cause.** A redirect is held until its target has been asked, since that may be a check of cookies. If the limit is used up by then, the redirect is dropped, but its target has been admitted.

**Fix.** None was attempted. Saving the redirect would let it stand for its page, and a count cannot fall.

**Test.** `TestARedirectThatALimitDropsLeadsToNothingInTheCounts` in `internal/partition` is expected to fail.
