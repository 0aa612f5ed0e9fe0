# 2292. A new session does not get a watch the pages that the old one was refused

Status: mended

**Showed as:** After its tries were used up, a refused URL behind a saved page was never asked for again.

**Found by** an independent check.

**Cause.** Nothing compared the secrets of two runs.

**Fix.** A refused URL stays in the backlog with a fingerprint of the secrets, and a run with other secrets tries it.

**Test.** `TestAWatchWithNewSecretsAsksOnlyForWhatTheOldOnesWereRefused` in `internal/faulttest`.
