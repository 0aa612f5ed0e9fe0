# 720. Coordinators wait in vain while they convene

Status: mended

**Found by** a trace of the recorded check's late starts, as a part of [713](713-shares-among-faults.md).

**Showed as** 0.75 s without a leader in a restore, and 1.5 s more if one coordinator was silent.

**Cause.** A convener stands for election at once, unless it has a long log and no database. That was inferred from the epoch's number, and so also of every restore, whose log is empty. And each of several surveys waited anew for a silent coordinator.

**Fix.** The convener looks at its log. A survey still asks one that has just been silent, but does not wait for it.

**Cost.** A coordinator that returns from silence is seen one survey later.

**Test.** `TestARestoredEpochNeedNotWaitForAnElectionTimeout` and `TestSurveysWaitForASilentMemberOnlyOnce` in `internal/ledger/member`.
