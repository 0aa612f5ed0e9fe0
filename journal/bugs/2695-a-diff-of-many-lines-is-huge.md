# 2695. A diff of very many short lines is fifty times its page

Status: mended

**Found by** an independent check of changes.

**Shows as** an answer of 51 MB for two texts of a megabyte, which anybody can ask for if the collection is published.

**Cause.** Each of 500,000 lines had a row.

**Fix.** A text's 20,000th line has all the rest.

**Test.** `TestVeryManyLinesMakeABoundedNumberOfRows` in `internal/search/worddiff`.
