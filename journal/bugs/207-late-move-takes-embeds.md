# 207. A pause during a move loses pictures

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** articles without their pictures for good, if a coordinator paused for 0.3 s in a move while a run with `only_new` began.

**Cause.** The move decided that no crawl was reading the collection, and still landed after one had been admitted.

**Fix.** A move no longer asks. Its record stays for as long as any reader may come to need the crawl, and the leader lists what that commits. The first form forgot a crawl that no reader had needed yet, and 32 of 160 articles lost their picture even without a pause. The script has since been right ten times in a row.

**Cost.** A key in the ledger for each crawl that has left while a reader runs.

**Test.** `TestAMoveThatLandsLateStillLeavesWhatANewReaderNeeds` in `internal/ledger/rules`.
