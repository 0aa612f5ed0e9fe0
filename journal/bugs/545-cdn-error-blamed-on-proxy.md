# 545. Behind a proxy, a site's own errors have no record

Status: mended

**Found by** an independent check of other programs' reports, as a lead.

**Showed as** a CDN's 403 with `Proxy-Status` failing as the proxy's refusal.

**Cause.** Any error in that field was taken for our proxy's, and so was each 502 and 504.

**Fix.** Only its last member counts, and only if the last `Via` has that name or there is none. Through a tunnel, all answers are the site's. Without one, a 502 or 504 is saved if it has a `Via`, and differs in its `Server` from the page with which the proxy refused the tunnel.
If neither names one, it has the very bytes that such a proxy makes itself, and a 407 is by its definition the next proxy's. A proxy's page must not pass for the site's, so those stay failures.

**What stays.** Squid and tinyproxy sign their own pages, so an unsigned error might seem to be the site's. [That was tried on both](../experiments/409-545-ask-real-proxies.py), with a site and with a parent proxy that give the same 407, 502 or 504. In all six cases the client got the same answer from either. So no rule can save the one and refuse the other, and a parent that wants a password would have its 407 saved for every page.
A URL with an address gets no tunnel, since it needs none for safety, and the proxy's rules for URLs would not see it. That was not changed.

**Cost.** The 502 of a parent proxy is saved as the site's, unless that signs it.

**The final fix.** By default every request goes through a tunnel, also to a URL with an address, so every answer is the site's. Under `--proxy-gets-names` each 407, 502 and 504 by http fails with a warning, and the comparison of `Server` is gone ([entry 186](../186-trust-no-proxy-or-connection.md)).

**Test.** `TestASitesOwnErrorsAreSavedThroughATunnel` and `TestAProxysOwnPageIsNeverTheSites` in `internal/web/fetch`, and `TestAProxyThatGetsNamesHasNoGatewayErrorSavedAndARetryGetsThePage` in `lab/e2e`.
