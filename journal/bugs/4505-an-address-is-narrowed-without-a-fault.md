# 4505. Crawls at a crowded address can fall to one connection without any fault

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** 0.7 requests a second in place of 28, at an address whose sites had cached front pages, or were slower than their earlier neighbours.

**Cause.** The gate compared a site's first answer with other sites', and its next answers with that first one. It then kept the false slowdown in what was usual.

**Fix.** Each site is compared only with itself, by kind of answer, and its first answer is left out. See [470](../470-judging-a-server-by-its-times.md).

**Cost.** A weak server is strained for a few seconds longer before it is halved.

**Test.** `TestAServerThatNeverSlowsDownIsNeverHalved` in `internal/gate`.
