# 842. A sign-on service does not get its cookie

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 0 of 3 members' pages if that had `SameSite=None`, or `Strict` at a sibling host, or if the service took three steps.

**Cause.** Only cookies that no embed gets marked a service, `Strict` ones never went to one, and each step was judged by its own words and the last one's.

**Fix.** A page's redirect counts `None` cookies too. `Strict` holds back only from other sites. A step that passes on the last one's `state` belongs to the sign-on.

**Cost.** A later step with neither such words nor such a parameter still gets nothing, and the crawl warns.

**Test.** `TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant` in `internal/web/signin`.
