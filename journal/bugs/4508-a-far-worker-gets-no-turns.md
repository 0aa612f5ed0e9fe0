# 4508. A worker that is 250 ms from the leader gets no turn at a host that other crawls share

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** crawls that stood still at a shared host, while the same worker's other crawls ran at full speed. The host idled too.

**Cause.** The gate withdrew an offer 150 ms after it was due, however long the worker's calls took. The crawl stayed first in line, so that happened at every turn.

**Fix.** The gate measures how long each worker takes to call when it is asked to. It makes its offers that much sooner, and keeps them that much longer. See [476](../476-turns-for-far-workers.md).

**Cost.** A worker that is always slow, and then falls silent, keeps a host idle for up to 2 s, once.

**Test.** `TestAFarWorkersCrawlsGetTheirPartOfAHostsTurns` and the others of `internal/gate/reach_test.go`.
