# 967. Share cites a variant of the seed

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** a link to a server's default page at `x.test`, for a crawl of `www.x.test`.

**Cause.** The dashboard took the newest capture under the seed's key, which its variants share.

**Fix.** It prefers the seed's own URL.

**Cost.** None.

**Test.** `TestShareCitesTheSeedAndNoVariantOfIt` in `internal/coordinator/dashboard`.
