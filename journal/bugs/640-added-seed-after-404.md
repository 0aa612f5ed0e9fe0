# 640. An added seed is not fetched if its URL has answered 404

Status: mended

**Found by** an independent check of the fix for 604, in one run.

**Showed as** 0 of 5 pages behind such a seed. After 403, 500 and 503 all were saved.

**Cause.** `readPage` has a seed fetched again only if its record needs a retry.

**Fix.** Any error's status has it fetched again.

**Test.** `TestAnAddedSeedIsFetchedAlthoughItWasNotFoundBefore` in `internal/coordinator/server`.
