# review 5: a lookup missed URLs behind 1,000 others with the same key

**How it showed.** A review found it. The index files a URL under the key that replay tools use, which leaves out a session's id. A lookup read at most 1,000 rows of one key from each table, and said nothing of the rest.
So `/cdx` left the later ones out, a renderer could not find them and warned, and a retry or a deduplicated crawl stored them again. The WARC, the CDXJ and the WACZ had them all.

**The cause.** The rows of one key are in the order of their times, so finding one exact URL means reading them all. The bound kept a site from making each lookup read its crawl's whole index.

**The fix.** A lookup that reaches the bound now says so (`ErrCrowded`), and its two callers go on in other ways. No format has changed.
- To find one URL, a node reads the key's rows once for each table, and keeps in its index cache a hash of each URL with the second of its fetch (`archive/crowd.go`). Later lookups read only the rows of that second.
- `/cdx` goes through all of the key's rows in its tenant's turns, and keeps only those that can be in the answer. So `limit` and `closest` hold for any number.

**Test.** `TestAURLIsFoundAmongAnyNumberThatDifferOnlyInTheirSession` in `archive/export`. It used to count what the bounded lookup returns, and now asks both callers, before and after sealing.

**The cost.** There is none for keys with up to 1,000 URLs. With 100,000 URLs under one key and a store in memory, the first lookup took 70 ms, later ones 1 to 2 ms, and a call of `/cdx` 0.2 s.
Each such URL takes about 16 bytes of the cache, and a node reads the rows again if they were pushed out. That reading takes no turn at the CPU, and goes on if its lookup gives up.

It was checked independently, by reading, and by undoing the fix, which fails the test.

**Checked independently.** The test fails with the fix undone. Lookups and `/cdx` agreed with a plain list in 16 random archives of up to 4,500 such URLs, with failures, long URLs, clocks that went back, old records, damaged tables and a tiny cache.
One failed read makes the reading of a key's rows start over, so a store that fails reads often keeps such a lookup waiting.
