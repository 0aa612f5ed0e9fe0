# 545. Behind a proxy, a site's own errors have no record

Status: partly mended
Still wrong: Behind a proxy that refuses tunnels for http, a site's own 407 counts as a failure without a response. So does its 502 or 504, unless that has a `Via`, and differs from the proxy's own pages in its `Server`.

**Found by** an independent check of other programs' reports, as a lead.

**Showed as** a CDN's 403 with `Proxy-Status` failing as the proxy's refusal.

**Cause.** Any error in that field was taken for our proxy's, and so was each 502 and 504.

**Fix.** Only its last member counts, and only if the last `Via` has that name or there is none. Through a tunnel, all answers are the site's. Without one, a 502 or 504 is saved if it has a `Via`, and differs in its `Server` from the page with which the proxy refused the tunnel.
If neither names one, it has the very bytes that such a proxy makes itself, and a 407 is by its definition the next proxy's. A proxy's page must not pass for the site's, so those stay failures.

**Cost.** The 502 of a parent proxy is saved as the site's, unless that signs it.

**Test.** `TestAProxysOwnPageIsNeverTheSites`, `TestASitesOwnBadGatewayIsSavedBehindAProxy` and `TestAProxyThatPutsAViaOnItsOwnBadGatewayIsKnownByItsName` in `internal/web/fetch`. `TestASitesNamelessBadGatewayIsSavedBehindAProxy` is expected to fail.
