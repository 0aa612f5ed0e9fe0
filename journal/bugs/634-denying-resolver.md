# 634. A resolver that denies every name ends new crawls

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 5 of 12 crawls that finished empty.

**Cause.** A denied name raises no doubt about the worker.

**Fix.** After a denial the worker asks for the names of sites in other domains that have answered. If none resolves, the request has failed by the resolver, and the cached denials are dropped. A cluster that knows no such site still believes its resolver. With one known domain it is no outage, since that name may have vanished: an independent check showed a mistyped seed that would have waited six hours.

**Cost.** One more question to the resolver for each denied request.

**Test.** `TestADeniedNameIsBelievedUnlessTheResolverDeniesKnownSitesToo` in `internal/worker/health`.
