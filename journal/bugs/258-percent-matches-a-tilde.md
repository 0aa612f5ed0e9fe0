# 258. A pattern for any escape matches a tilde

Status: mended

**Found by** an independent check of fixes.

**Showed as** `/~a/x` left out by the exclusion `%` or `%[0-9A-F]{2}`. Format 9 fetched it.

**Cause.** A tilde was offered as `%7E` to every pattern about escapes, and not only to those that name it.

**Fix.** Each pattern gets only the spellings that it may mean (`spellingsOf`).

**Cost.** None.

**Test.** `TestPrefixesAndPatternsDoNotGoByTheSpellingOfEscapes` in `internal/crawl`.
