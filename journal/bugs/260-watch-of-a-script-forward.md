# 260. A watch never returns to where its seed's script leads

Status: mended

**Found by** an independent check of the clients.

**Showed as** 2 of 5 articles of a site whose seed sets `location.href`, without a warning.

**Cause.** The renderer dropped the links that the collection had before it took one of them for the seed's redirect.

**Fix.** It keeps that link, as a worker keeps the target of a seed's redirect.

**Cost.** None.

**Test.** `TestAWatchFollowsItsSeedsScriptToItsHomeInEachRun` in `internal/faulttest`.
