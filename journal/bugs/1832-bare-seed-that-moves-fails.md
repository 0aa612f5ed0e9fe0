# 1832. A seed without a scheme fails if http redirects it to another host

Status: mended

**Found by** a variation of the test of 1831.

**Showed as** `seed_failed` and `host_given_up` after over two minutes, for a site with only http that redirects to its name with www.

**Cause.** Only a page counted as an answer by http.

**Fix.** Any saved answer counts, unless it redirects to https at the same host.

**Cost.** If https fails once, and http leads back to that very URL by way of another address, the URL is not asked for again.

**Test.** `TestABareNameWhoseTwinRedirectsIsNoFailure` in `internal/partition`.
