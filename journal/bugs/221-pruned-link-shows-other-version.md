# 221. After `keep_days`, a link to a corrected article shows the uncorrected one

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** a cited link to the second of four runs that showed the first run's text, although the second to the fourth had the correction.

**Cause.** Only the last copy of each body stayed, and a link shows the nearest capture.

**Fix.** A page also stays if the capture before or after it says something else. So the captures on both sides of a pruned one have its text. Editions of a seed or a feed may differ in teasers, but a link to a notice looks like one. So an edition also stays if a neighbour has more or fewer links. Sitemaps are exempt, since they only grow.

**Cost.** Up to two captures of each version stay, and not one. Embeds are left out. A front page or a feed is no longer thinned where its number of links changes.

**Test.** `TestALinkToAPrunedCaptureShowsTheSameVersion` and `TestKeepDaysLeavesBothNeighboursOfAnEditionThatLacksALink` in `internal/faulttest`.
