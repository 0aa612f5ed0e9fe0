# 116. Two followers that restart without the store stop the API

Status: partly mended
Still wrong: If most coordinators restart at once while the store is away, none answers until it is back.

**Found by** an independent check of the known issues.

**Showed as** 503s for lists from one restarted follower, and from all three coordinators once two had restarted, although the leader never stopped.

**Cause.** Users are shown each crawl's witnessed head, which only memory has. And a restarted member never votes from its disk, so two restarts end the quorum, and a new group needs the store.

**Fix.** A restarted coordinator asks the others for the heads that it lacks, and for whether they hide a finish or a pause. It takes an answer only for the revisions at which it asked.

The second part was not attempted. Two restarted disks may both be old, and only the store can tell. A survivor could be trusted if it was the leader, but that needs a way to convene without opening an epoch.

**Cost.** None.

**Test.** `TestARestartedCoordinatorLearnsToShowWhatTheOthersDo` in `internal/ledger/witness`. Its script in `lab/bugs` is expected to fail. That wanted a 200 for a change without the store, which 101 rules out, and now wants the change's effect.
