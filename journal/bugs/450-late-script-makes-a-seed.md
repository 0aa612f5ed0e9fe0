# 450. A script that takes a reader away makes another site a seed

Status: mended

**Found by** an independent check of scope, as a lead.

**Showed as** another site's pages in the archive, without a warning, when a seed with pages of its own left for that site after five seconds, or once it was scrolled.

**Cause.** Since [440](440-seeds-script-forward-lost.md) a seed's first navigation counted as a redirect whenever it came.

**Fix.** A page that leaves within two seconds of its own clock has moved, since nobody could read it. A later one has moved if it is a notice: it links to the other site, or has no link to its own. Otherwise the navigation is a plain link, and the crawl warns `render_incomplete` if that is out of scope. The time alone would not do, since five seconds is what most notices of a move wait. A refresh is judged as before: it is written into the page by its author, who often adds just that line to the old front page.

**Cost.** A site that has moved needs its new home as a seed, if its notice keeps the old menu, waits, and has no link to the new site.

**Test.** `TestASeedThatLeavesLateHasMovedOnlyIfItIsANotice` in `internal/renderer`.
