# 5227. One page's script changes the whole crawl's language

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** 28 of 45 pages in Welsh, after a bare `/cymraeg` had set `lang=cy` and reloaded.

**Cause.** The fix of 4407 gave a check's cookies to all pages of all seeds.

**Fix.** Only a cookie that looks like an id goes to all pages. A plain one goes to its seed's pages if a seed has set it, and otherwise nowhere.

**Cost.** A check on an inner page that sets a plain cookie is not passed, and the crawl warns.

**Test.** `TestOnlyACheckGivesItsCookiesToOtherPages`.
