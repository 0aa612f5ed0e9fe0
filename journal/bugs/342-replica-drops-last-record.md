# 342. The replica's last copy of a record is deleted when the index is lost with it

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 404s for three crawls, without any warning, after the store had lost one segment and one node of the catalog. The replica had the segment.

**Cause.** The index was made again from the store's segments alone, and the replica then deleted what that did not name.

**Fix.** It is made from the segments of both, and waits for a replica that does not answer.

**Cost.** While the replica is away, a lost node is not made again.

**Test.** `TestAnIndexThatIsLostWithItsSegmentsIsMadeAgainFromTheReplica` in `internal/coordinator/upkeep`.
