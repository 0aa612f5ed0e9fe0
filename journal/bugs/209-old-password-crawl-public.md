# 209. An old crawl with a seed's password is public

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** members' pages that anyone could read, once a crawl of format 6 or 7 with `http://USER:PASSWORD@site/` was moved to a public collection. The crawl still showed the password.

**Cause.** Only a session or headers made a crawl count as signed in. Those releases left the password in the seed.

**Fix.** Such a seed withholds its crawl, and is shown without the password. Public links read the record of any crawl that is older than its collection, since an index may have taken it for a plain one.

**Cost.** One read for each such crawl, which is then cached.

**Test.** `TestACrawlThatAnOldReleaseSignedInByItsSeedIsWithheld` in `lab/e2e`.
