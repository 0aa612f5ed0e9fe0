# 274. `keep_days` takes the only redirect that leads to a file

Status: mended

**Found by** an independent check of the fix for 270.

**Showed as** an article from which no capture led to its photograph. The address had redirected to a placeholder, to the photograph, and to the placeholder again.

**Cause.** A redirect went between any two with its status, since the index does not say where they lead.

**Fix.** Their records are read, and the `Location` and `Link` headers must be the same too. One that cannot be read stays.

**Cost.** Three small reads for a redirect, so only 1,000 of a run are thinned. Those to signed addresses, which differ each time, all stay.

**Test.** `TestKeepDaysTakesARedirectOnlyBetweenTwoToTheSamePlace` in `internal/faulttest`.
