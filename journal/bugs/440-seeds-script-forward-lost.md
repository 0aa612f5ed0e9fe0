# 440. A seed that forwards by a script is saved alone

Status: mended

**Found by** an independent check of the fixes for 405 and 408.

**Showed as** 0 of 6 pages at another host, 0 of 6 outside a prefix, 0 of 1 with the scope `page`, and 1 of 6 with a depth of 1. Format 8 saved them all.

**Cause.** Those fixes made each of a script's navigations a plain link, also one that every visitor takes.

**Fix.** A seed's first navigation counts as a redirect, unless its scripts had lacked data or a file that is still to come by then. In that case it stays a link, and the crawl warns `render_incomplete` if that is out of scope. Judging at the end of the render was tried first: one dead counter then cost the whole site.

**Cost.** A seed that forwards after a failed request needs its target as a seed.

**Test.** `TestOnlyAPageWhoseScriptsLackNothingForwards` in `internal/renderer/browser`, and `TestASeedsScriptForwardsItsCrawlUnlessThatMayBeABranchForErrors` in `internal/renderer`.
