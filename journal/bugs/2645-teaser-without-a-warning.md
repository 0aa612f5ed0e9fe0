# 2645. A teaser or a lone notice is saved without a warning

Status: a limit

**Showed as** follows. If every page of a site gives out a session id, and the site shows newcomers a teaser or a single notice with the status 200, the crawl saves that and does not warn.

**Found by** an independent check.

**Cause.** Each page has a visitor of its own, and nothing in the answer shows that another visitor would get more.

**Fix.** A check by `HEAD` found such pages, but slowed small crawls of sound sites and warned falsely. It was taken out: see [entry 292](../292-teasers-are-not-measured.md).

Nothing was mended. The crawl's own requests get the same bytes from such a site as from a sound site with short pages. A second visitor would only show that a page differs for known visitors. That is true of a teaser and of a box of pages lately seen, and of a lone notice and of a meter that ends. In each pair, one site needs a shared id and the other does not. Only the meaning of the texts tells which. So the default stays, `"cookies": "all"` serves the other kind, and [the limits](../../docs/limits.md#cookies-and-signed-in-crawls) explain it.

**Test.** `TestAllCookiesGetThePagesBehindATeaserOrALoneNotice` and `TestASoundSiteWithSessionsGetsNoHeadAndNoWarning` in `internal/coordinator/server`. The first has replaced a test that also expected a warning, and was expected to fail.
