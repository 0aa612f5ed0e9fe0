# 2800. A limit is confirmed while a worker rides without it

Status: mended

**Found by** an independent check of rides, with real processes. No release had it.

**Showed as** 35 requests in the 10.6 s after a host's limit had been confirmed. The worker had been cut off, and then rode out a restart of the coordinators. A tenant's limits had the same gap.

**Cause.** Only the answers to changes of one crawl waited for workers. Other changes relied on a permit that ran out within 2 s, and [the jury](../286-a-jury-of-workers.md) prolongs that to 12 s.

**Fix.** The answer to a host's or a tenant's limits waits until the workers concerned have heard, or have stopped. See [318](../318-limits-wait-for-workers.md).

**Cost.** While such a worker is cut off, the answer takes seconds. A host's limit is not confirmed while there are workers and no leader.

**Test.** `TestNoLimitIsConfirmedWhileAWorkerRidesWithoutIt` and `TestNoLimitIsConfirmedBeforeARestartThatItsWorkerRidesOut` in `internal/faulttest`.
