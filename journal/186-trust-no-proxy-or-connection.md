# 186. Trust no proxy or connection unasked

**The problem.** A proxy that refused a tunnel to a checked address got the site's name, and DNS could then lead it to a private address ([409](bugs/409-proxy-name-rebinds.md)). Telling a refusal from a failure took a cache, two flags and a test of a tunnel to the proxy itself. Telling the site's 502 from the proxy's took a comparison of `Server` ([545](bugs/545-cdn-error-blamed-on-proxy.md)). Each guess was wrong for some proxy.

**The choice.** The operator says which way holds, and nothing that the proxy answers changes it.

| | default | `--proxy-gets-names` |
|---|---|---|
| https | a tunnel to the checked address | a tunnel to the name |
| http | likewise, also for a URL with an address | the request goes to the proxy |
| a 407, 502 or 504 by http | the site's, and saved | fails, with `proxy_error` |

The flag could have allowed the old fallback instead: a tunnel first, and the name after a refusal. That keeps all the guessing, and hides URLs from a proxy that is meant to filter them.

A refused tunnel counts as no connection for the worker's health, so a worker that the proxy does not admit still loses its crawls. For the crawl it counts as a name that does not exist, so a host that has never answered is given up at once, with a warning. Signatures such as `X-Squid-Error` stay, since without them a proxy's own 403 or redirect would be saved as the site's.

**Surplus answers** ([510](bugs/510-answers-of-others.md)). Pages stand after a second behind a slow request. Their doubt now points to that of the connection's later responses, and the visit waits for that verdict. If a surplus answer has come, the visit's end names the pages. The holder cannot take a saved record back, so it adds a record `answer_in_doubt` for each, which a retry takes as it takes a failure. That record is in no count. The warning is lost if the worker dies between the pages' commit and the verdict.

`keep_alive` lies at the top of a crawl's settings, beside `verify_tls`, since it is no matter of politeness: turning it off costs the site more. `PATCH` and a retry can change it.

**Tests that were replaced**, all in `internal/web/fetch`.
- `TestNoAnswerOfAProxyGetsItANameToLookUp` replaces `TestAProxyGetsTheNameAfterAnyRefusalButNotAfterAFailureThatASiteCanCause`, `TestAProxyThatFailsEveryTunnelGetsTheNameUntilItHasGrantedOne` and the expected failure of 409.
- `TestASitesOwnErrorsAreSavedThroughATunnel` and three rows of `TestAProxysOwnPageIsNeverTheSites` replace `TestASitesOwnBadGatewayIsSavedBehindAProxy`, `TestAProxyThatPutsAViaOnItsOwnBadGatewayIsKnownByItsName` and the three expected failures of 545.
- The tests of forwarded requests, and the courier's, now give the flag.
- The expected failure of 163 is deleted, since that is a limit.

An independent check found the replacements as strict. It also ran crawls, webhooks and WASAPI imports behind Squid 5.7 and tinyproxy. Neither proxy logged a name without the flag, and both pieces of advice worked. It found that a watch trusted the doubted capture ([2012](bugs/2012-watch-trusts-doubted-capture.md)).
