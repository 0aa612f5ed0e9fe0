# 240. The upgrade breaks links to rightly made aliases

Status: mended

**Found by** an independent check of the clients.

**Showed as** 9 of 60 links to a forum of 059d430 that still worked. It has its session in `?s=`.

**Cause.** The fix of 501 refused every old alias whose parameter is not on today's list.

**Fix.** An old alias redirects again if its parameter has both a session's name and a long random value. Any other answers 404 with a page that says what was guessed, and links to the saved page. Values alone cannot tell, since records' ids and revisions look the same.

**Cost.** A 404 takes one more lookup.

**Test.** `TestLinksToTheAliasesOfFormat8WorkOrSayWhatWasGuessed` in `lab/e2e`.
