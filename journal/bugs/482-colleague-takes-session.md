# 482. A colleague sends a session to a host of their choice

Status: mended

**Found by** an independent check of the fixes for signed-in crawls and the renderer.

**Showed as** the owner's mail in a colleague's retry, or after a token of the same name had added a seed.

**Cause.** The fix for 847 compared names, and took the maker of a crawl for the owner of its session.

**Fix.** The spec has the id of the token that gave the session. Retries and a schedule's runs inherit it.

**Cost.** In a crawl from before this field, no added seed gets the session.

**Test.** `TestNeitherARetryNorANameMakesAColleagueTheOwnerOfASession` in `internal/renderer`.
