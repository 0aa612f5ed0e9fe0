# 230. A variant of a URL hides its capture

Status: mended

**Found by** an independent check of the clients.

**Showed as** 6 of 6 links that ended in 404, or showed another page, once a variant of their URL had a capture that was nearer by over a day. A variant differs in its scheme, its final slash or its case.

**Cause.** The search for the URL itself ended a day beyond the nearest variant.

**Fix.** The URL's own nearest capture wins at any distance. Without one, a variant with the same path and query comes before one in another case, and a success before a redirect or an error. A redirect from another day keeps the reader at the time that was asked for.

**Cost.** A link to a spelling that has no capture reads all its variants' rows once. A link with `http` shows an old capture of its own rather than a newer one with `https`.

**Test.** `TestAVariantOfAURLNeverHidesItsOwnCapture` in `internal/coordinator/public`.
