# 307. After a disk or bucket has filled, nothing starts

Status: partly mended
Still wrong: A cluster does not start again on a bucket that is further beyond its quota than its reserve of 4 MiB or more, until room is made or `--ledger-store` is given.

**Found by** an independent check of the operator's tools.

**Showed as** an `up` that did not start on the disk that its crawl had filled, 503s for good after a restart on a full bucket, and a `fairshare crawl` that died when its disk was full for 20 s.

**Cause.** Convening writes to the coordinator's disk and to the store, and only a folder store kept a reserve. etcd cannot go on after a write that fails.

**Fix.** A coordinator sets room aside for its database to grow into, so a full disk does not stop it, and keeps a file with enough to convene. A bucket has a reserve like a folder's, under `reserve/`. It is given up once the ledger's copy has been refused for 2 s, and nodes that are new or have been refused store nothing else until it is back. If a command's own coordinator dies of a full disk all the same, it names the folder that has the pages.

Serving without any write was considered. But coordinators that have not closed the last epoch in the store cannot know that nobody else is writing there, so they could show counts that have since grown, or delete what others still need.

**Cost.** About 110 MB more of each coordinator's disk, and 4 MiB of a bucket, or six times the ledger. ZFS and macOS set nothing aside.

[Further ideas](../213-three-stops-that-stay.md) were found unsafe too. The operator's view of the cluster now [says why it waits](../291-three-stops-say-why.md).

**Test.** `TestALoneCoordinatorWritesAndStartsAgainOnADiskThatOthersKeepFull` in `internal/ledger/member`, and `TestAFullBucketHasRoomForTheLedgerAndNothingElse` in `internal/store`. `TestTheLedgerFindsRoomInABucketThatIsFarBeyondItsQuota` there is expected to fail. Two tests of `lab/e2e` that wait until a bucket holds a crawl only once now leave the reserve out of that sum.
