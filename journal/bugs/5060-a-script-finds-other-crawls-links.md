# 5060. A viewed crawl's script finds the links of other crawls

Status: open for clusters without a public address, and otherwise mended

**Found by** the search for the mistake of [4308](4308-scripts-load-withheld-captures.md) in other links.

**Showed as** the signed link of a signed-in crawl, in the IndexedDB of the origin at which a stranger's archived page then ran.

**Cause.** A crawl's *View* opened ReplayWeb.page at its one address. The viewer stores each link that it opens, and runs all archived scripts at that origin.

**Fix.** The public origin serves the viewer's page at `/.view/NAME/`, at a host name that follows from that name. The dashboard makes up a name for each link. A cluster without a public host name has no origins to give, and there the bug stays. Refusing *View* there would take away its only replay.

**Cost.** *View* needs the names below the public address. Each *View* leaves a little storage in the browser. Anyone can have the viewer open an archive of their own below the public domain, which the manual already sets aside for strangers' pages.

**Test.** `TestTheScriptsOfAViewedCrawlFindNoLinkToAnother` in `lab/e2e`, in Chromium. It also shows the part that is open.
