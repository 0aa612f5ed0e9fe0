# 5222. All pages share an id that the seed's script has set

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** 9 of 12 pages in Welsh.

**Cause.** The fix of 4407 kept such a seed's cookies as a consent.

**Fix.** They count as if the seed's server had set them, so other pages get no id.

**Cost.** None.

**Test.** `TestOnlyACheckGivesItsCookiesToOtherPages`.
