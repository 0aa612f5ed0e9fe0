# 451. A seed that has moved is not followed if it also counts its visitors

Status: partly mended
Still wrong: A seed that forwards only once its counter's POST has ended is not followed, with the warning `render_incomplete`.

**Found by** an independent check of capture.

**Showed as** none of the new site's pages, with `render_incomplete`, if the notice of the move also sent a POST to a counter, or had a call that got 404.

**Cause.** The fix for [440](440-seeds-script-forward-lost.md) took any earlier failure for a possible cause of the navigation.

**Fix.** Such a seed is run once more, and its failing calls get no answer at all. If it leaves for the same URL even so, no error is the cause.

**Cost.** One more run in each round of such a seed. A seed that leaves after a time-out of its own counts as moved.

**Test.** `TestASeedHasMovedUnlessAnErrorIsWhyItLeaves` in `internal/renderer`. `lab/bugs/scripts/capture/451-leaves_after_counter.py` shows the rest.
