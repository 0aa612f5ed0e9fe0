# 545. Behind a proxy, a site's own errors have no record

Status: partly mended
Still wrong: Behind a proxy that refuses tunnels for http, a site's own 407, 502 and 504 count as failures without a response.

**Found by** an independent check of other programs' reports, as a lead.

**Showed as** a CDN's 403 with `Proxy-Status` failing as the proxy's refusal.

**Cause.** Any error in that field was taken for our proxy's.

**Fix.** Only its last member counts, and only if the last `Via` has that name or there is none. Through a tunnel, all answers are the site's. Without one, 407, 502 and 504 are still not saved: they are the answers that proxies make themselves, some with a `Via`, and a proxy's page must not pass for the site's.

**Cost.** None.

**Test.** `TestAProxysOwnPageIsNeverTheSites` in `internal/web/fetch`. `TestASitesOwnBadGatewayIsSavedBehindAProxy` is expected to fail.
