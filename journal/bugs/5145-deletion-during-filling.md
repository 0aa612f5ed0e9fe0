# 5145. A crawl that is deleted while a new replica is filled stays in its versions

Status: mended

**Found by** an independent check of operating and repairs.

**Showed as** a deleted crawl's WARC staying in the bucket as an old version, while `replica locked` was empty.

**Cause.** The deletion's pruning ended before the upload had landed. The copier then deleted the object, which only hides it in a bucket with versions. A receipt could land late too.

**Fix.** A copy or a repair that finds itself overtaken leaves a debt in the ledger, so the crawl is pruned again.

**Cost.** None.

**Test.** `TestACrawlThatIsDeletedWhileItFillsTheReplicaLeavesNoVersion` in `internal/coordinator/upkeep`.
