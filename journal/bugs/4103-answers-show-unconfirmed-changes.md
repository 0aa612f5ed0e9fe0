# 4103. Repeats and three reads show changes that the store lacks

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a 2xx that showed a cancel, a private collection, a retry, a schedule's last run or a new delay, which old disks then undid.

**Cause.** A repeat waited only for its key, but described its thing as it was by then. A read waited only for the topics that its route named.

**Fix.** A read waits for all of its tenant's changes, unless its route narrows that. A repeat's answer leaves out what the store lacks. See [410](../410-answers-wait-for-their-tenant.md).

**Cost.** More reads get 503 in an outage, and a program can get a partial answer.

**Test.** `TestNoAnswerShowsAChangeThatTheStoreLacks` and `TestACrawlDoesNotListARetryThatTheStoreLacks` in `internal/coordinator/server`.

The script that first showed the bug reads `state` from every 2xx, and so gives no verdict on a partial answer. A copy accepts such an answer only if it has no member that can change, and also demands that the repeat succeeds. The copy passes, and an independent check found it as strict.
