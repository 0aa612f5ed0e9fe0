# 409. Behind a proxy, a tenant reaches private addresses

Status: mended

**Found by** an independent check of the known issues.

**Showed as** a private page in an archive, and webhooks posted there.

**Cause.** The proxy looked the name up anew.

**Fix.** It is asked for a tunnel to the checked address, for http too. A forwarded request cannot name an address, since a proxy rewrites `Host`. Where it is refused, the only safe course is to fetch nothing, which would end all crawls of http behind a Squid with its default rules, and all crawls behind a proxy that filters by name.
At first only a 3xx, 4xx or 501 counted as a refusal, since a site can cause a 5xx by taking no connection. Nothing was then fetched behind a proxy that answers every tunnel with 502, or behind a tinyproxy that routes by name. So a 5xx or a hang-up counts too, if the proxy has granted the node no such tunnel, and fails alike for its own address. One that merely cannot reach itself can thus be made to look a name up, until its first tunnel.

**What stays.** No fix keeps such a proxy usable. A request to it names either the address or the host, and both were tried.
- [With the address in the URL and the name in `Host`](../experiments/409-545-ask-real-proxies.py), Squid 5.7 and tinyproxy 1.11.1 both gave the site the address as its `Host`, by HTTP/1.1 and 1.0. A server of several sites would answer with the wrong one's page.
- [Without the fallback to the name](../experiments/409-never-give-a-name.patch), no page is fetched and no webhook is posted at any named host to which tunnels are refused.

Checking the name again after the answer comes too late for a webhook, and DNS can tell the proxy's question from ours.

**Cost.** A proxy's rules for names and URLs do not see such tunnels. A webhook by http takes one more connection.

**The final fix.** The fallback described above is gone. A proxy gets names only if the operator gives `--proxy-gets-names` ([entry 186](../186-trust-no-proxy-or-connection.md)).

**Test.** `TestNoAnswerOfAProxyGetsItANameToLookUp` in `internal/web/fetch`, and `TestARefusedTunnelWarnsAndARetryGetsThePageOnceTheProxyGrantsIt` in `lab/e2e`.
