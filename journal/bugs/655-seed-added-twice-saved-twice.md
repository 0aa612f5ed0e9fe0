# 655. A failed URL that is added twice is saved twice

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 11 of 12 pages with two good captures.

**Cause.** Each call gave its copy a key of its own.

**Fix.** The key is that of the failure, and not of the call.

**Test.** `TestASeedThatIsAddedTwiceIsFetchedAgainOnce` in `internal/partition`.
