# 532. A raised depth skips the sitemap

Status: mended

**Found by** an independent check of the core.

**Showed as** 0 of 20 articles after `max_depth` was raised from 0.

**Cause.** `applyReading` tries the sitemap only for a page that has become a seed.

**Fix.** Each second reading of a seed tries its sitemap.

**Cost.** None.

**Test.** `TestADepthThatIsRaisedFromZeroTriesTheSitemapsOfSavedSeeds` in `internal/partition`.
