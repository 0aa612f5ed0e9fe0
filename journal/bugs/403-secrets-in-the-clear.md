# 403. Secrets go over http, or to a bad certificate

Status: mended

**Found by** an independent check of capture.

**Showed as** a cookie in plain requests, and at a host with a wrong certificate.

**Cause.** Http was allowed for a whole domain, and a cookie that a site set anew was no secret.

**Fix.** Http is allowed by host. Whatever a site sets in answer to a secret is a secret too.

**Cost.** Such cookies no longer reach embeds by http.

**Test.** `TestCookiesGoOnlyWhereTheyBelong` in `internal/web/signin`.
