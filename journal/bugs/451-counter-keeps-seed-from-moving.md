# 451. A seed that has moved is not followed if it also counts its visitors

Status: mended

**Found by** an independent check of capture.

**Showed as** none of the new site's pages, with `render_incomplete`, if the notice of the move also sent a POST to a counter, or had a call that got 404.

**Cause.** The fix for [440](440-seeds-script-forward-lost.md) took any earlier failure for a possible cause of the navigation.

**Fix.** Such a seed is run again, with a receipt for each call that the crawl does not send. The seed has moved if it leaves then too, has read nothing in those answers, and is a notice as in [450](450-late-script-makes-a-seed.md). If it leaves but fails the other tests, it is run with no answers at all, and has moved if it leaves even so.

**Cost.** One or two more runs in each round of such a seed. A page with its old menu that waits for its counter, and has no link to its new home, needs that as a seed, as in bug 450.

**Test.** `TestASeedHasMovedUnlessAnErrorIsWhyItLeaves` in `internal/renderer`.
