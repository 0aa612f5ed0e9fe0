# 722. A check leaves out a replica that is away

Status: mended

**Found by** the recorded check, as a breach of its row 184.

**Showed as** a `verify` that ended without a warning, while one of a file's two copies stayed harmed. It began as a new leader was cut from the store for 4 s.

**Cause.** A check goes on without the replica unless the leader has reached that, and nothing remembers what it has left out. A debt would not do, since the replica's receipts say that all has arrived.

**Fix.** A check that cannot read the replica leaves a debt that distrusts the crawl's receipts. Once the replica answers, the leader deletes those, and so reads and mends each of the crawl's objects there. The lag shows that until it is done. Users' checks still wait for the first 30 s of each time without the replica, so that their counts usually include it.

**Cost.** `verify` can take 30 s longer while the replica is away. Beyond 50,000 debts, further crawls wait for the patrol's next round.

**Test.** `TestACheckMendsAReplicaThatIsBrieflyAway` and `TestACheckMendsAReplicaThatIsLongAway` in `internal/coordinator/upkeep`.
