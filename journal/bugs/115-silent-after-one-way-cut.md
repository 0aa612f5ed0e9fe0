# 115. A coordinator stays out after a one-way cut

Status: mended

**Found by** an independent check of the known issues.

**Showed as** 48 s of silence after a cut of 60 s, and an outage of the whole cluster if the leader died meanwhile.

**Cause.** A raft stream was reset only if its sender's own calls had failed, but it is the reader's connection.

**Fix.** Each member's status counts how often it has regained each other member, and the sender resets its streams when that grows. It now takes a second.

**Test.** `TestStreamsAreResetOnceAfterACutInEitherDirection` in `internal/ledger/member` covers the decision. The reset itself needs a firewall, and only the script that found the bug has tried that.
