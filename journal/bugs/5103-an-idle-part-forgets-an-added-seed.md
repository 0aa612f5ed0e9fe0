# 5103. A divided crawl forgets that a URL was added as a seed

Status: mended

**Found by** an independent check of crawling under load.

**Showed as** pages that were never fetched. A queued link was excluded, added as a seed, and freed some seconds later. It was saved at its old depth.

**Cause.** A better way to a URL that is not saved was dropped once nothing was pending, as if the crawl were ending. An idle part goes on.

**Fix.** A better way to an excluded URL is set aside like the first way. Both return under one key, so the URL is saved once and read for the better way.

**Cost.** None was noticed.

**Test.** `TestAnIdlePartRemembersThatAnExcludedLinkWasAddedAsASeed` in `internal/partition`.
