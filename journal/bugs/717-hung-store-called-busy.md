# 717. A public link gets 429 when the store hangs

Status: mended

**Found by** the recorded check, as a breach of its row 174.

**Showed as** a 429 after 8 s among faults, for a reader that asked for little.

**Cause.** Each read of the store is paid for first. A payment also failed if the request had no time left, or if its read had been given up, and any failed payment made the answer a 429. This was found by reading, since the run's logs were gone.

**Fix.** Only a request whose time runs out in the queue is too eager. Others get 503.

**Cost.** None.

**Test.** `TestAReaderIsNotCalledTooEagerBecauseTheStoreHasFailed` in `internal/coordinator/public`.
