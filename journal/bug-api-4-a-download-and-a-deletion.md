# api 4: a download that a deletion overtook reported damage

**How it showed.** In the recorded check, seed 9008, a WACZ and a log were asked for just as their crawls were deleted. Their coordinator was cut from the store, for 9 and 14 s more.
Both then got 503, which said that the crawl's data was damaged and that the operator should be told. The coordinator logged that too. Nothing was damaged or lost, and a new call got 404.

**The cause.** The download had found the crawl before the deletion, and read its sealed file's index after the collector had removed it. The server's `isDamage` took any missing object for damage.
A failed read of unsealed pages looks the crawl up again, and so finds that it is gone. One of a sealed file's index did not.

**The fix.** Any call about one crawl that fails for a missing object now looks the crawl up again, and answers 404 if it is gone (`unlessDeleted`).
A download that has begun still breaks off, and a WASAPI list that a deletion overtakes can still say that it is incomplete, and must be asked for again.

**The test.** `TestADownloadThatADeletionOvertakesReportsNoDamage`, in `internal/coordinator`. It also checks that a crawl which still exists is called damaged.

**The cost** is one more look at the ledger for a call that meets a missing object.
