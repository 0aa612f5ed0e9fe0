# 268. Redirects that are tried again hold up a watch's backlog

Status: mended

**Found by** an independent check of fixes.

**Showed as** 12 runs of 40 pages that saved none of the 60 articles behind 100 temporary redirects. Format 10 does the same.

**Cause.** By reading: a run queues the redirects that it tries again before the links for which nobody has asked yet.

**Fix.** The stored backlog has one order. Whatever a run has tried goes to the end, behind the links for which nobody has asked yet. See [163](../163-a-stored-backlog.md).

**Cost.** A page that has failed waits behind the news, and behind the rest of the backlog.

**Test.** `TestRedirectsThatAreTriedAgainDoNotHoldUpABacklog` in `internal/faulttest`.
