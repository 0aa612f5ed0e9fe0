# 657. With one known site, a lost route is held against it

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 35 of 41 pages missing after 45 s of "network is unreachable".

**Cause.** An outage needed two hosts, whatever the error.

**Fix.** That error at a site that has answered is enough, for up to six hours.

**Test.** `TestOneSiteUnderSeveralNamesIsNoOutage` in `internal/worker/health`.
