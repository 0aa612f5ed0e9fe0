# 177. A trial restore deletes from the live cluster's replica

Status: partly mended
Still wrong: A second cluster that is restored from a copy of the store, and given the first one's `--replica`, keeps deleting later crawls' records from that, which the first puts back. It also deletes files if the copy is under 30 s old, or the first runs an earlier format or has written nothing there for five minutes.

**Found by** an independent check of the operator's tools.

**Showed as** a replica that lacked new crawls' records in 17 of 60 samples, and a crawl that lost its copy when it was deleted in the trial alone. The live cluster showed no lag.

**Cause.** The replica bears the cluster's identity, which every copy of the store shares.

**Fix.** Every 30 s the leader stores a mark, and repeats it in the replica under `serves/`. It deletes no crawl's files there while it finds one of the last five minutes that its own store lacks (`fixity/rivals.go`). So neither cluster deletes those while both run, and whichever has something to delete logs that and shows a lag. A copy that is not yet 30 s old still has all marks, until the next.

The same rule for records was tried, and undone. The trial's records then stayed in the replica, and a live cluster that lost its index made that again from them.

A cluster that leaves no marks looks like one that has been lost, whose successor must take the replica over. To go by the store's URL was considered. It would shut out every restore to another address, and miss a folder of the same name on another machine. A step by which the operator hands the replica over would mend the rest, and was not attempted.

**Cost.** Two empty objects every 30 s. After going back to a copy of the store, deletions reach the replica up to five minutes later, and its filling can wait as long.

**Test.** `TestATrialRestoreDeletesNothingFromTheReplicaOfALiveCluster` in `internal/coordinator/upkeep`, which is expected to fail for records. `TestATrialRestoreDeletesNothingFromTheReplicaOfAStoppedCluster` there is expected to fail.
