# review 5: a lookup misses URLs behind 1,000 others with the same key (open)

**How it shows.** A review found it. The index files a URL under the key that replay tools use, which leaves out a session's id. A lookup reads at most 1,000 rows of one key from each table, and says nothing of the rest.
So `/cdx` leaves the later ones out, a renderer cannot find them and warns, and a retry or a deduplicated crawl stores them again. The WARC, the CDXJ and the WACZ have them all.

**Why it is open.** The rows of one key are in the order of their times, so finding one exact URL means reading them all. Without the bound, a site could make each lookup read its crawl's whole index,
in a renderer's turn or on a coordinator. A fix needs rows that are sorted by the exact URL, which is a new format. None was tried.

**Test.** `TestAURLIsFoundAmongAnyNumberThatDifferOnlyInTheirSession` in `archive/export`, which is expected to fail.
