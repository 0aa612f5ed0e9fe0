# 283. A deletion takes a mended picture that another page shows too

Status: mended

**Found by** an independent check of the fix for 273.

**Showed as** an article losing the picture behind a mended redirect or style sheet when the later run left, if that run's front page also showed it.

**Cause.** Loans followed `Via`, which is only the first way to a URL.

**Fix.** Each lent redirect, style sheet and frame is read, and what it leads to is lent too.

**Cost.** Those records are read when a run leaves.

**Test.** `TestAPageKeepsAMendedPictureThatTheFrontPageShowsToo` in `internal/faulttest`.
