# 2350. A web server passed for a copy of the claim

Status: mended

**Found by** an independent check, by reading. No release had it.

**Showed as** an upload that counted as stored although a web server had taken it. That needed a gateway that gives its objects no request id, a slow claim, and a web server in the gateway's place that answers everything with an empty 200.

**Cause.** Only the claim's version, its ETag and date, tells such a gateway from such a server. A copy of the claim gave its own name as its version, and the name is the same everywhere.

**Fix.** A copy's version is that of its two halves.

**Test.** `TestAWebServerDoesNotPassForACopyOfTheClaim` in `internal/store`.
