# 5182. A collection goes on reading a crawl's tall table

Status: mended

**Found by** an independent check of the fix for 4701.

**Showed as** lookups that took 47 s each after the upgrade, and 0.3 s after a restart. Their answers were right.

**Cause.** Only opening a view turned from a tall table to the new one, and a collection keeps the views of its crawls that are in no table.

**Fix.** Each read of a view asks whether its file's table has turned out to be tall.

**Cost.** None.

**Test.** `TestWhatFormat14HasMergedFromATallTableIsNotBelieved` in `internal/archive`.
