# 3120. A large part of a seed list is read in one piece

Status: partly mended
Still wrong: A frontier takes a whole part of a long list as one batch, which can pass a small budget by 11 MB.

**Found by** an independent check of [the larger parts](../372-one-page-of-each-host.md), by reading. No release had it.

**Showed as** two costs for a part of 2 MB with 131,072 short seeds, in a test of one frontier. The sieve kept its turn for 37 to 53 ms, where a turn should take 2 ms, and made 14 MB of entries that no account counted. And a frontier with a budget of 2 MB counted 13.2 MB, against 1.7 MB with a part of 128 KB.

**Cause.** The sieve made all of a part's entries before it first gave way. It can end a batch only where a part ends, since a commit records the first seed of the next part.

**Fix.** The sieve makes the entries one by one, and gives way between them. To mend the rest, it would have to sift a part in pieces.

**Test.** `TestEachSeedEntryMakesOnlyThoseThatAreAskedFor` in `internal/crawl`. What is left has none, since it shows only for a moment.
