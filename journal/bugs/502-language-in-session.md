# 502. One language link changes the whole site

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** plain addresses archived in Welsh.

**Cause.** All requests shared the id that the seed got.

**Until format 12.** A link that may switch goes with [a second visitor's](453-link-loses-seeds-session.md) ids, and a page that speaks of a limit on free articles is asked for again with those. That answer stands only if it is no worse (bug 541). A signed-in crawl has only one visitor, so it asks for such links last (`partition/lastlinks.go`).
Nothing in a response shows that a link has changed what a site keeps under an id: `/prefs.php?set=2` can answer byte for byte as a plain page does. So only a link's path and its parameters' names count. Abridged names such as `l` and `c` counted for a while, and lost the accepted terms that `/funds?c=de` needed. Labels and values counted for a while, and were taken out: links labelled "English" or "Mobile", and those with `sort=az` or `q=irish`, lost the search or the token in the seed's session, without a warning. Signed in, a section labelled "Mobile" came after a true switch, and was saved in Welsh. A second visitor for every link would miss no switch. It would double the requests, and lose what a site keeps from an inner page, such as a search or accepted terms.

**Its cost.** See bug 453.

**Fix.** [No two pages share an id](../160-one-visitor-for-each-page.md), whatever a link is named. A signed-in crawl [leaves switches out](../161-the-user-decides-about-a-session.md).

**Test.** `TestNoTwoPagesShareAnIDAndEachEmbedGetsItsPages` in `internal/partition`, and `TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest` in `lab/e2e`.
