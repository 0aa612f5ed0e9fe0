# 2645. A teaser or a lone notice is saved without a warning

Status: open
Still wrong: If every page of a site gives out a session id, and the site shows newcomers a teaser or a single notice with the status 200, the crawl saves that and does not warn.

**Found by** an independent check.

**Cause.** Each page has a visitor of its own, and nothing in the answer shows that another visitor would get more.

**Fix.** A check by `HEAD` found such pages, but slowed small crawls of sound sites and warned falsely. It was taken out: see [entry 292](../292-teasers-are-not-measured.md).

The crawl's own requests get the same bytes from such a site as from a sound site with short pages. For a while we therefore called this a limit. An independent check reopened it: the limits that [ruling 1](../160-one-visitor-for-each-page.md) accepts are those of its 22 sites, and each of those warns. This kind of site is not among them.

**Test.** `TestATeaserOrALoneNoticeWarnsAndTheAdviceGetsThePage` in `internal/coordinator/server` is expected to fail. It also shows that `"cookies": "all"` gets the pages.
