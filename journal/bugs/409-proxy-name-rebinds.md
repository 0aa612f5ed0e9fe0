# 409. Behind a proxy, a tenant reaches private addresses

Status: partly mended
Still wrong: A proxy that refuses a tunnel to a checked address gets the name instead, so it must refuse inner networks itself.

**Found by** an independent check of the known issues.

**Showed as** a private page in an archive, and webhooks posted there.

**Cause.** The proxy looked the name up anew.

**Fix.** It is asked for a tunnel to the checked address, for http too. A forwarded request cannot name an address, since a proxy rewrites `Host`. For the rest, the only safe course is to fetch nothing, which would end all crawls of http behind a Squid with its default rules, and all crawls behind a proxy that filters by name.

**Cost.** A proxy's rules for names and URLs do not see such tunnels. A webhook by http takes one more connection.

**Test.** `TestAProxyGetsTheAddressThatWasCheckedAndNoNameToLookUp` in `internal/web/fetch`.
`TestAProxyThatRefusesTunnelsGetsNoNameToLookUp` is expected to fail.
