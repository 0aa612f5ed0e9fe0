# api 4: a download that a deletion overtook reported damage

**How it showed.** In the recorded check, seed 9008, a WACZ and a log were asked for just as their crawls were deleted. Their coordinator was cut from the store, for 9 and 14 s more.
Both then got 503, which said that the crawl's data was damaged and that the operator should be told. The coordinator logged that too. Nothing was damaged or lost, and a new call got 404.

**The cause.** The download had found the crawl before the deletion, and read its sealed file's index after the collector had removed it. The server's `isDamage` took any missing object for damage.
A failed read of unsealed pages looks the crawl up again, and so finds that it is gone. One of a sealed file's index did not.

**The fix.** Any call about one crawl that fails for a missing object now looks the crawl up again, and answers 404 if it is gone (`unlessDeleted`).
A download that has begun still breaks off, and a WASAPI list that a deletion overtakes can still say that it is incomplete, and must be asked for again.

**The test.** `TestADownloadThatADeletionOvertakesReportsNoDamage`, in `internal/coordinator`. It also checks that a crawl which still exists is called damaged.

**The cost** is one more look at the ledger for a call that meets a missing object.

**Checked independently,** and nothing had to be mended. The WACZ, the CDXJ, the log, both forms of the report, the activity, a lookup, a retry and a signed link were each run against a missing index.
All reported damage while the crawl existed, and got 404 when a deletion overtook them. A deduplicated crawl whose base has lost its files still reports damage for a WACZ with originals.
A plain WARC, also by `name=`, breaks off in both cases, since its answer has begun before it reads the store.
Two cases were only read. A missing record counts as damaged while anything else shows that its crawl exists, so the first error stands. And the second look is the same as the first, with the same caller, so it tells no tenant of another's crawl.
