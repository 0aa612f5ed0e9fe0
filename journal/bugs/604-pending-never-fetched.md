# 604. A lifted limit or an added seed has no effect

Status: mended

**Found by** an independent check of the way of a page.

**Showed as** 263 of 300 pending pages never fetched after a limit was lifted, and an added seed never asked for.

**Cause.** Stopped links and failed URLs left the queue for good, and the seen-set admits a URL once.

**Fix.** Links beyond `max_seconds` or `max_bytes` are put off. An added seed that is known is looked up in the archive, and fetched if it is missing or needs a retry. The first try took stopped links out of the counts again, and the ledger rejected every commit, since no count may fall. They are now counted at the end.

**Cost.** Stopped links are written once more. `crawl_limit_reached` appears only when the crawl finishes. A seed's first failure stays in the counts and warnings.

**Test.** `TestLinksThatALimitHasStoppedReturnWhenItIsLifted` and `TestAnAddedSeedIsFetchedAlthoughItHasFailedOrWasExcludedBefore` in `internal/partition`.
