# 2293. Dead links are asked for with the seed's session id

Status: mended

**Showed as:** At an ordinary site with sessions, 48 of 60 missing pages got the seed's id. No release had this.

**Found by** an independent check.

**Cause.** Every error under a visitor's own ids was tested with the seed's: see [197](../197-every-refusal-is-tested.md).

**Fix.** A page's 404 or 410 stands once its host has served another page without the seed's ids. That site now takes 187 to 223 requests instead of 313. A site that serves some pages to anyone, hides others behind a 404, and admits no id that a `HEAD` gets, looks like one with dead links. Other errors, and missing embeds, are still tested with the seed's id.

**Test.** `TestAMissingPageDoesNotGetTheSeedsIDAtASiteThatServesNewcomers` in `internal/coordinator/server`.
