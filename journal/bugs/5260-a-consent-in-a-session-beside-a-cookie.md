# 5260. A consent that lies in a session is lost if another cookie comes with it

Status: mended

**Found by** a second independent check of the fixes to capture.

**Showed as** 6 of 6 pages saved as the notice, at a site that also sets `lang=en`.

**Cause.** The fix of 5221 took any other cookie for the consent, and held the session back. Only seeds and the targets of redirects were looked at for a notice.

**Fix.** A page that goes without such a session is looked at too. If it is a notice, it is asked for again behind the notice, and any request behind a notice gets the session.

**Cost.** Two captures for each page of such a site. If each notice has a link of its own to accept it, a page takes 14 to 24 requests, and 6 pages took 91 s in place of 10. The crawl also has the warning `same_answer` or `cookies_forgotten`. Pages that a wall has turned away share a session.

**Test.** `TestAConsentThatASiteKeepsInItsSessionReachesAllPages`.
