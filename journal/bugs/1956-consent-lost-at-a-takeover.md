# 1956. A crawl loses its consent when it gets a new holder

Status: mended

**Found by** an independent check, which killed workers and a renderer 14 times while 30 crawls passed walls.

**Shows as** pages that are saved only as the notice, sometimes without a warning. 19 of the 30 crawls lacked pages. Without kills, none of 12 did. With the fix, none of 60 did under 25 kills.

**Cause.** The consent was committed, under a visitor with a very low number. `Jar.Restore` drops low numbers, since format 11 kept other things under them.

**Fix.** It restores that visitor too.

**Test.** `TestEachVisitorKeepsItsCookiesAtANewHolder` in `internal/web/cookies`.
