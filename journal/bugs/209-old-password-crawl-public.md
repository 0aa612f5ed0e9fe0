# 209. An old crawl with a seed's password is public

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** follows. An earlier release's crawl that was signed in by a seed's password is not withheld, and still shows the password.

**Cause.** Only sessions and headers withheld a crawl.

**Fix.** A password in an old seed withholds its crawl, and is not shown.

**Test.** The scripts that showed it pass. It has no Go test yet.
