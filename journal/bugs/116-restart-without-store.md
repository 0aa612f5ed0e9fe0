# 116. Two followers that restart without the store stop the API

Status: partly mended
Still wrong: If most coordinators restart at once while the store is away, none answers until it is back. Nor does one that is still rejoining on an empty disk.

**Found by** an independent check of the known issues.

**Showed as** 503s for lists from one restarted follower, and from all three coordinators once two had restarted, although the leader never stopped.

**Cause.** Users are shown each crawl's witnessed head, which only memory has. And a restarted member never votes from its disk, so two restarts end the quorum, and a new group needs the store.

**Fix.** A restarted coordinator asks the others for the heads that it lacks, and for whether they hide a finish or a pause. It takes an answer only for the revisions at which it asked.

With one coordinator down, a restart of another stopped the API if the third was cut from the store, since each asked only its own way there before it convened. Now it asks the others too.

The second part cannot be mended without wrong answers, not even if the leader survives. It sees two others fall silent, and return seconds later with logs that agree with its own. It sees just the same in another history: it was cut from them and from the store, they elected a leader and had the store confirm a token's deletion, then they came back on disks from the moment of the cut, and the store went away. To serve in the first history is to accept a deleted token, and to show counts that have fallen, in the second. Only the store tells the two apart, so the coordinators wait for it.

**Cost.** None.

[Further ideas](../213-three-stops-that-stay.md) were found unsafe too. The operator's view of the cluster now [says why it waits](../291-three-stops-say-why.md).

**Test.** `TestARestartedCoordinatorLearnsToShowWhatTheOthersDo` in `internal/ledger/witness`. `TestAMemberWithoutTheStoreConvenesWithOneThatHasRestartedAndReachesIt` and `TestAMajorityConvenesIfOnlyTheMemberWithTheOlderLogReachesTheStore` in `internal/ledger/member`. Its script in `lab/bugs` is expected to fail. That wanted a 200 for a change without the store, which 101 rules out, and now wants the change's effect.
