# 620. The target of a redirect that a limit drops is counted

Status: mended

**Found by** an independent check of limits against a model.

**Showed as** 10 to 30 more URLs than a crawl's saved pages name, and at times a saved page to which nothing in the archive leads. No page is lost.

**Cause.** A redirect is held until its target has been asked, since that may be a check of cookies. If the limit is used up by then, the redirect is dropped, but its target has been admitted.

**Fix.** A limit no longer drops a link that has redirected ([entry 166](../166-limits-stop-only-links.md)).

**Test.** `TestALimitLeavesNoTargetInTheCountsWithoutItsRedirect` in `internal/partition`.
