# 844. An API at another seed's site is not asked, or not signed in

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 0 of 3 members' pages, and no warning if the call needed a preflight.

**Cause.** A request from another site got only `SameSite=None` cookies, which a `cookies.txt` cannot name, and its preflight was refused.

**Fix.** A script at a seed's host asks another seed's host with the whole session, and is spared the preflight. It still needs the site's leave to read the answer. Any preflight that is refused gives `not_captured`.

**Cost.** None known.

**Test.** `TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant` in `internal/web/signin`.
