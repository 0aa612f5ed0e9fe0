# A download that a deletion overtakes reports damage

**This bug is open.** It was found independently.

**How it showed.** In the recorded check, seed 9008, a WACZ and a log were asked for just as their crawls were deleted. Their coordinator was cut from the store, for 9 and 14 s more.
Both then got 503, which said that the crawl's data was damaged and that the operator should be told. The coordinator logged that too. Nothing was damaged or lost, and a new call got 404.

**The cause.** The download had found the crawl before the deletion, and read its sealed file's index after the collector had removed it. The server's `isDamage` takes any missing object for damage.
A failed read of unsealed pages looks the crawl up again, and so finds that it is gone. One of a sealed file's index does not.

**What shows it.** `TestADownloadThatADeletionOvertakesReportsNoDamage`, in `internal/coordinator`. It is expected to fail.

**A fix** would look the crawl up again before it calls a missing object damage, and answer 404. That has not been tried.
