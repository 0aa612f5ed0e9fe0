# H8: sealed files piled up in the ledger, and WASAPI read every crawl

**How it showed.** Each sealed file of a running crawl was a key in the ledger. WASAPI's first page read the record of every retired crawl, even to answer that nothing was new, and kept all files in memory.

**The fix.** [Volumes](32-index-at-capture.md) merge sixteen files into one key, and sixteen of those again. A list with `crawl-time-after` had come to read only the crawls of the hour before that time.
Now every crawl leaves a mark with the time of its last seal when it retires, so a list reads only the crawls that can have a file in it. A list keeps at most 200,000 files in memory, and goes on from its cursor.

**Tests.** `TestAskingForNewFilesReadsNoRecordOfTheLastHour` and `TestFilesAreFoundByTimeWithoutReadingOlderCrawls`. The others in `upkeep/weeks_test.go` bound the ledger's keys.

**The cost.** One more empty object, and its spare, for each crawl. A list without a time still reads all of the tenant's crawls, since WASAPI's `count` is of all pages. [Format 8 mended that](85-the-catalog-in-segments.md).

**Checked independently,** by review of the marks' bounds in time, and by reading the last hour's crawls again, which fails its test.

**Counted from outside,** on a busy machine, an empty answer beside 1,200 ended crawls once seemed to cost 641 reads where it costs 4. That count takes in every read of the coordinator while the call lasts.
Six more runs on shared cores noted the objects' names, and two had such a count. In both, the coordinator was already making over 400 reads a second before the call, and none of the reads was of a crawl's record: nearly all were of the mark that proves whose store it is.
The call itself took 2 s and 4 s then.

Four later runs, side by side on two cores, noted every request. In each the call made four listings and read no record, although two of the runs counted over 2,000 reads.
Ended crawls were still being moved to the store, a Python stand-in, which was swamped: in those two runs a listing sent straight to it took 14 s and 77 s.
So the count measures how long the call waits beside upkeep. Upkeep may have yielded too little, as in [store 5](bug-store-5-an-uneven-store-was-learnt-twice.md); we did not check that.
