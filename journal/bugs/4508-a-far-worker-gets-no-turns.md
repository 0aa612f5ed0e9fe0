# 4508. A worker that is 250 ms from the leader gets no turn at a host that other crawls share

Status: open

**Found by** an independent check of the system's limits.

**Cause.** A turn is offered for less time than the worker's round trip.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/limits/4508-a_far_worker_gets_no_turns.py` is expected to fail.
