# 964. Links to cite replay less than a WACZ does

Status: mended

**Found by** an independent check of clients and connectors.

**Showed as** scripts that found no `X-WP-TotalPages` or `Link` in a response, a `Refresh` that did nothing, a broken `/50%-off.png`, and 404 for a query with `toISOString()` or jQuery's callback.

**Cause.** A site's fields are renamed, also for the viewer. `net/http` refuses a stray percent sign before any handler runs. Only Unix times and fractions counted as made by chance.

**Fix.** A few lines in the service worker give the fields their names back, point `Refresh` into the archive, and escape such a URL. We do not send the fields under their names, since those such as `X-Accel-Redirect` would act on a proxy. A written time counts as the visit's if it is within a day and no whole minute. The viewer renames a callback only if its argument is an object or an array, as in View.

**Cost.** None.

**Test.** `TestALinkToCiteIsReplayedInABrowserAtAnOriginOfItsOwn` in `lab/e2e`, and `TestAWrittenTimeMayDifferOnlyIfItIsThatOfTheVisit` in `internal/coordinator/public`.
