# 722. A check leaves out a replica that is away

Status: partly mended
Still wrong: A check leaves out the replica's copy if the replica is away, or fails meanwhile, so damage there stays until the next check. `verify` first waits 30 s for it.

**Found by** the recorded check, as a breach of its row 184.

**Showed as** a `verify` that ended without a warning, while one of a file's two copies stayed harmed. It began as a new leader was cut from the store for 4 s.

**Cause.** A check goes on without the replica unless the leader has reached that, and nothing remembers what it has left out. A debt would not do, since the replica's receipts say that all has arrived.

**Fix.** Users' checks wait for the first 30 s of each time without the replica. The rest needs a kind of debt that distrusts receipts, which is not built.

**Cost.** `verify` can take 30 s longer while the replica is away.

**Test.** `TestACheckMendsAReplicaThatIsBrieflyAway` in `internal/coordinator/upkeep`. `TestACheckMendsAReplicaThatIsLongAway` is expected to fail.
