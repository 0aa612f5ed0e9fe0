# 487. A members' page that is named like a switch is saved as a redirect to the front page

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** `/docs/language/de` saved as a 302, without a warning.

**Cause.** The fix for 441 took any redirect to `/` for a switch's.

**Fix.** A switch must set a cookie that can remember a stranger's choice, which a bare flag or a bot filter's id cannot. Without one, such a link is asked for again with the session.
If it sets only an id, the front page [must show](../146-two-visitors-compared.md) that stranger something that it shows no other. The link's label counted for a while, and is no longer read for this.

**Cost.** Two more requests for such a link. A switch under a doubtful name whose effect no stranger sees gets the session at the crawl's end, as bug 502 says.

**Test.** `TestAPageThatSendsStrangersToTheFrontIsNoSwitch` and `TestALinkGetsTheUsersSessionUnlessItChangesWhatAStrangerIsShown` in `internal/worker/pipeline`.
