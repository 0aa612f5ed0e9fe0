# 109. A deleted token still publishes and downloads

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a collection that was published 45 s after its token's deletion, and 85 MB from a coordinator that was cut off.

**Cause.** The token was checked before the body was read. A download ended only if its recheck said no, and not if that failed.

**Fix.** Every transaction of a call depends on its token. A download ends whenever its recheck fails.

**Cost.** Downloads end at a coordinator that has lost its quorum, which takes it some seconds to notice. Clients continue them.

**Test.** `TestNoChangeOutlivesItsToken` in `internal/coordinator/server`. The download has no Go test.
