# 1951. A banner on a short page is taken for a wall

Status: mended

**Found by** an independent check.

**Shows as** a second capture and a false `consent_wall`, for a short page behind a redirect such as `/about` to `/about/`, or for a page for signing in. A banner that fades out, or is a form, gave the warning alone.

**Cause.** Any new cookie counted as consent if a redirect had led to the page, although the banner had gone. A transparent banner counted as present.

**Fix.** The button must still be in sight after its click. A refused request warns only if the page shows next to nothing beside the notice.

**Test.** `TestAnOrdinaryBannerOrSwitchIsNoWall` in `internal/renderer`.
