# 5225. A short page that reloads is taken for a wall

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** a false `consent_wall` at a webcam.

**Cause.** The fix of 4407 took any reload of a bare page with a cookie for a check.

**Fix.** The page must go on reloading with its cookie, and show no picture.

**Cost.** A check that shows a logo and only reloads is not passed. The crawl warns `render_incomplete`.

**Test.** `TestOnlyACheckGivesItsCookiesToOtherPages`.
