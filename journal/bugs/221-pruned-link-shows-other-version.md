# 221. After `keep_days`, a link to a corrected article shows the uncorrected one

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** a cited link to the second of four runs that showed the first run's text, although the second to the fourth had the correction.

**Cause.** Only the last copy of each body stayed, and a link shows the nearest capture.

**Fix.** A page also stays if the capture before or after it says something else. So the captures on both sides of a pruned one have its text.

A fix of the rest failed. [An edition stayed if a neighbour had more or fewer links](../experiments/221-count-the-links.patch). But a teaser that joins a growing list looks just like a link to a notice, so such front pages were no longer thinned, as the manual promises and `TestOutletsAreWatchedThroughCrashesAndEachArticleIsSavedOnceAndWhole` checks.

The rest ended with the exception for editions: [`keep_days` takes only copies](../168-keep-days-takes-only-copies.md).

**Cost.** Up to two captures of each version stay, and not one. Embeds are left out.

**Test.** `TestALinkToAPrunedCaptureShowsTheSameVersion` in `internal/faulttest`. `TestKeepDaysLeavesBothNeighboursOfAnEditionThatLacksALink` and `TestKeepDaysLeavesEveryBodyThatNoLaterRunRepeats` are there too.
