# 268. Redirects that are tried again hold up a watch's backlog

Status: open
Still wrong: A watch tries temporary redirects again before its backlog. If they fill its runs' limit, the backlog waits for a dozen runs or more.

**Found by** an independent check of fixes.

**Showed as** 12 runs of 40 pages that saved none of the 60 articles behind 100 temporary redirects. Format 10 does the same.

**Cause.** By reading: a run queues the redirects that it tries again before the links for which nobody has asked yet.

**Fix.** None was attempted.

**Cost.** None.

**Test.** `TestRedirectsThatAreTriedAgainDoNotHoldUpABacklog` in `internal/faulttest` is expected to fail.
