# 2353. `verify` printed the findings of an earlier check

Status: mended

**Found by** an independent check, on a slow MinIO.

**Showed as** `12 objects checked: 0 damaged` for a crawl whose extents were all damaged, followed by the message that the change is not yet safe. The exit status was 5.

**Cause.** The command prints the result of an unconfirmed change. That result still had the last check that had ended.

**Fix.** The command prints findings only once the check has ended.

**Test.** `TestVerifyPrintsNoEarlierFindingsForACheckThatHasNotEnded` in `internal/cli`.
