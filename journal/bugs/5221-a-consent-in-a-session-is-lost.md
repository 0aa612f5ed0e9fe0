# 5221. A consent that a site keeps in its session is lost

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** 0 of 6 pages behind a notice, or 165 requests for 15.

**Cause.** The fix of 4403 held every session back.

**Fix.** If a session is all that has come with a consent, it is the consent, and all pages get it.

**Cost.** Such a site's pages share a session, as before 4403. Nothing can tell what else the site keeps there.

**Test.** `TestAConsentThatASiteKeepsInItsSessionReachesAllPages`.
