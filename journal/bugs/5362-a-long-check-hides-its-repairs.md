# 5362. `fairshare verify` hides the repairs of a check that takes some seconds

Status: mended

**Found by** an independent check of sealing.

**Showed as** "0 damaged, 0 restored", just after the check had restored objects from the replica. Nothing was lost, and the log had the repair.

**Cause.** The client repeated its call after 5 s, while the coordinator waits 6 s for the check. The repeat asked for a second check, whose findings replaced the first's.

**Fix.** The client repeats this call only after 15 s. A call whose answer is really lost still asks for another check.

**Cost.** `verify` waits 10 s longer for a coordinator that freezes during the call.

**Test.** `TestACheckThatIsAwaitedIsNotAskedForAgain`.
