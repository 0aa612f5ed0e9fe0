# 562. Nothing is fetched behind a proxy that refuses tunnels with 400 or 404

Status: mended

**Found by** an independent check of ordinary use, against 059d430.

**Showed as** crawls without a page.

**Cause.** Since the fix for bug 409, only 403, 405, 501 and redirects led to asking by name.

**Fix.** Every 4xx does, but for 407, 408 and 429. A 5xx or a hang-up must not: a tenant can cause those by closing a port, and would then have the proxy look up a name that leads inward.

**Cost.** A proxy that routes by name, or answers tunnels with a 5xx, must be set to refuse tunnels to addresses. The changelog has that step.

**Test.** `TestAProxyGetsTheNameAfterAnyRefusalButNotAfterAFailureThatASiteCanCause` in `internal/web/fetch`.
