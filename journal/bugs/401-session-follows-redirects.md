# 401. A seed's redirect, script or frame archives an account at another site

Status: mended

**Found by** an independent check of capture.

**Showed as** 10 of 10 private pages of another site in the archive.

**Cause.** Every page got all of its site's cookies, and every frame its storage, whether or not the user had given a seed there.

**Fix.** `crawl.Trust` holds the seeds as given, and `web/signin/access.go` grades each request by it. What looks like a sign-on service gets its cookies, but its answer is kept only if it is a redirect.

**Cost.** Each signed-in host needs a seed. The crawl warns `session_not_sent`.

**Test.** `TestAHostGetsItsOwnCookieOnlyOnTheWaysThatItsUserMeant` in `internal/web/signin`.
