# 258. A pattern for any escape matches a tilde

Status: open
Still wrong: A pattern for any escape, such as the exclusion `%`, also matches URLs with a `~`.

**Found by** an independent check of fixes.

**Showed as** `/~a/x` left out by the exclusion `%` or `%[0-9A-F]{2}`. Format 9 fetched it.

**Cause.** `otherSpellings` offers `%7E` for a tilde to every pattern about escapes, and not only to those that name it.

**Fix.** None yet. To undo the cause would let the exclusion `/%7Ea/` fetch what it names again.

**Cost.** None.

**Test.** `TestAPatternForAnyEscapeSparesATilde` in `internal/crawl`, as a known bug.
