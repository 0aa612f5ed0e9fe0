# 116. Two followers that restart without the store stop the API

Status: open
Still wrong: While the store is away, a restarted coordinator cannot show crawls that have changed, and once most have restarted, none answers.

**Found by** an independent check of the known issues.

**Showed as** 503s from all three coordinators, although the leader never stopped.

**Cause.** A restarted member never votes from its disk, so two restarts end the quorum, and a new group needs the store. One restarted follower lacks the past heads that it would have to show.

**Fix.** Not attempted. Two restarted disks may both be old, and only the store can tell. The script also wants a 200 for a change without the store, which 101 rules out.
